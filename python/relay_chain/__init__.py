"""A small client for a Relay Chain swarm, for what the `openai` package has no words for.

>>> from relay_chain import Client, OverruledWarning
>>> Client("http://127.0.0.1:8080").hidden_states("A lanternfish", blocks=[0, -1]).shape
(2, 13, 32)
"""

from .arguments import RelayError
from .caveats import CutWarning, OverruledWarning
from .client import Client
from .interventions import Add, Intervention, Replace
from .operating import Usage, read_batch, usage, write_batch
from .verifying import UnverifiedWarning

__all__ = [
    "Add",
    "Client",
    "CutWarning",
    "Intervention",
    "OverruledWarning",
    "RelayError",
    "Replace",
    "UnverifiedWarning",
    "Usage",
    "read_batch",
    "usage",
    "write_batch",
]
