"""Whether a second peer confirms each block of a result."""

import os
import warnings

from .arguments import Options, RelayError

# The words that the `relay` command takes.
ON, OFF = ["1", "true", "t", "yes", "y", "on"], ["0", "false", "f", "no", "n", "off"]


class UnverifiedWarning(UserWarning):
    """In a public swarm, some blocks of a result had no second holder. With `verify=True` that is an error instead."""


def with_default(request: Options) -> Options:
    """The request with RELAY_VERIFY for its `verify`, unless it has its own."""
    word = os.environ.get("RELAY_VERIFY", "").lower()
    if not word or request.get("verify") is not None:
        return request
    if word not in ON + OFF:
        raise RelayError("RELAY_VERIFY: give true or false", "bad_input")
    return request | {"verify": word in ON}


def warn_of(blocks: str, subject: str = "") -> None:
    """Passes on the gateway's header `Unverified-Blocks`."""
    if blocks:
        message = f"{subject}blocks {blocks} were not verified, so one peer could have changed this result"
        # With no registry, Python shows it for every result, and not only for the first.
        warnings.warn_explicit(message, UnverifiedWarning, "relay_chain", 0)
