"""Checks what a caller gives the client, so that each argument is obeyed or refused by name."""

from collections.abc import Iterable, Mapping
from typing import Any

Options = dict[str, Any]

# The options that say how chat messages become tokens, and those for any prompt.
CHAT_OPTIONS = ["add_generation_prompt", "chat_template_kwargs", "continue_final_message", "reasoning_effort"]
PROMPT_OPTIONS = ["add_special_tokens", *CHAT_OPTIONS]
# Other APIs' names for `max_tokens`. The gateway obeys the lowest of all that it is sent.
LIMITS = ["max_completion_tokens", "max_output_tokens", "max_tokens_to_sample", "max_new_tokens", "n_predict", "num_predict"]
# These say who asks, and ask for nothing.
LABELS = ["user", "metadata"]
# The values at which an option asks for nothing that a method's result lacks.
NEUTRAL: dict[str, list[Any]] = {
    "add_special_tokens": [False],
    "chat_template_kwargs": [{}],
    "continue_final_message": [False],
    "encoding_format": ["float"],
    "n": [1],
    "return_token_strs": [False],
    "stream": [False],
    "temperature": [0, 1],
    "top_p": [1],
}


class RelayError(Exception):
    """A request was refused, or could not be finished. `code` is one of those in docs/GATEWAY.md."""

    def __init__(self, message: str, code: str) -> None:
        super().__init__(message)
        self.code = code


def take(options: Options, names: Iterable[str]) -> Options:
    """Removes these options, and returns those of them that were given."""
    return {name: options.pop(name) for name in list(names) if name in options}


def refuse(options: Options, names: Iterable[str], reason: str) -> None:
    """Removes these options, and raises if one of them asks for something."""
    for name, value in take(options, names).items():
        if value is not None and value not in NEUTRAL.get(name, []):
            raise RelayError(f"`{name}`: {reason}", "bad_input")


def refuse_all_but(options: Options, names: Iterable[str], reason: str) -> None:
    """The same for every other option, except those that any request may have."""
    refuse(options, sorted(options.keys() - {*names, *LABELS, "model"}), reason)


def refuse_sampling(options: Options) -> None:
    """For a method that picks no token. Its result is the same each time, which is all that a seed asks."""
    options.pop("seed", None)
    refuse(options, ["temperature", "top_p", "n"], "only generate() samples")


def refuse_ignored(header: str) -> None:
    """Raises for a field in `Ignored-Fields`. Keys inside messages pass: the gateway refuses those that the model would miss."""
    for name in header.split(", "):
        if name and name not in LABELS and not name.startswith(("messages.", "tools.")):
            raise RelayError(f"`{name}`: this is not supported here; leave it out", "bad_input")


def ordered(values: Any, name: str) -> list[Any]:
    """The items of a list, an array or a tensor. Texts, bytes, sets and dicts can be iterated too, but not as their callers mean."""
    values = plain(values)
    if isinstance(values, (str, bytes, bytearray, set, frozenset, Mapping)) or not isinstance(values, Iterable):
        raise TypeError(f"`{name}`: give a list, not {type(values).__name__}")
    return [plain(value) for value in values]


def integers(values: Any, name: str) -> list[int]:
    """Token ids or numbers of blocks."""
    items = ordered(values, name)
    for item in items:
        if isinstance(item, bool) or not isinstance(item, (int, float)) or item % 1:
            raise TypeError(f"`{name}`: {item!r:.60} is not a whole number")
    return [int(item) for item in items]


def from_either_end(index: int, count: int, name: str, noun: str) -> int:
    """One of `count` blocks or positions. A negative number counts from the end."""
    if not -count <= index < count:
        raise IndexError(f"`{name}`: there are {count} {noun}s, so there is no {noun} {index}")
    return index % count


def plain(value: Any) -> Any:
    """NumPy's and PyTorch's arrays and numbers as Python's own."""
    return value.tolist() if hasattr(value, "tolist") else value


def for_json(value: Any) -> Any:
    """The same for a value that `json` cannot write."""
    if not hasattr(value, "tolist"):
        raise TypeError(f"an option cannot be of the type {type(value).__name__}")
    return plain(value)
