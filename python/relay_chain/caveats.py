"""What a caller must know before it trusts an answer, as warnings."""

import warnings
from typing import Any

from . import verifying


class OverruledWarning(UserWarning):
    """The `response_format` forbade what the model would have written, so the text may have values that it did not mean."""


class CutWarning(UserWarning):
    """A text that was given no limit ends where the context or the swarm's KV caches did, and not where the model meant it to."""


def warn(message: str, category: type[Warning]) -> None:
    """With no registry, Python shows it for every result, and not only for the first."""
    warnings.warn_explicit(message, category, "relay_chain", 0)


def warn_of(answer: dict[str, Any], subject: str = "") -> None:
    """For the body of an answer in any API. Each message begins with `subject`."""
    choices = answer.get("choices", [])
    spans = {tuple(span) for part in [answer, *choices] for span in part.get("unverified_blocks", [])}
    verifying.warn_of(", ".join(f"{start}..{end}" for start, end in sorted(spans)), subject)
    for choice in choices or [answer]:
        if places := choice.get("overruled_tokens"):
            warn(f"{subject}the format overruled the model at tokens {places} of choice {choice.get('index', 0)}", OverruledWarning)
