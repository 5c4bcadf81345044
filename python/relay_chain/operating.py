"""For those who share a gateway: the files of `relay batch`, and what each key has used."""

from __future__ import annotations

import contextlib
import json
import os
import re
from collections.abc import Mapping
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

import numpy as np

from . import caveats
from .client import Client


@dataclass(frozen=True)
class Usage:
    """What one key has used since the gateway started, and the sessions that it has now."""

    sessions: int
    prompt_tokens: int
    cached_tokens: int
    tokens: int
    refusals: int
    open_sessions: int
    waiting_sessions: int


def usage(client: Client) -> dict[str, Usage]:
    """Each key's usage, by its name."""
    samples = re.findall(r'^relay_key_(\w+?)(?:_total)?\{key="(.*)"\} (\d+)$', client._send("/metrics", None).decode(), re.MULTILINE)
    counts = {(name, metric): int(count) for metric, name, count in samples}
    return {name: Usage(*(counts[name, field.name] for field in fields(Usage))) for name, _ in sorted(counts)}


def write_batch(path: str | os.PathLike[str], bodies: Mapping[str, Mapping[str, Any]], url: str = "/v1/chat/completions") -> None:
    """Writes a file for `relay batch`, with a request to `url` for each `custom_id` and its body. Token ids may be arrays."""
    lines = []
    for custom_id, body in bodies.items():
        if not isinstance(custom_id, str):
            raise TypeError(f"`bodies`: each key is a request's custom_id, so it must be a text, and {custom_id!r} is not")
        request = {"custom_id": custom_id, "method": "POST", "url": url, "body": dict(body)}
        lines.append(json.dumps(request, default=_as_json, allow_nan=False) + "\n")
    Path(path).write_text("".join(lines), encoding="utf-8")


def read_batch(path: str | os.PathLike[str]) -> dict[str, dict[str, Any]]:
    """The body of each answer that `relay batch` has written so far, by its `custom_id`. It warns as a `Client` does."""
    *lines, last = Path(path).read_bytes().split(b"\n")
    answers = [json.loads(line) for line in lines if line.strip()]
    # The last one may still be being written.
    with contextlib.suppress(ValueError):
        answers.append(json.loads(last))
    bodies = {answer["custom_id"]: answer["response"]["body"] for answer in answers}
    for custom_id, body in bodies.items():
        caveats.warn_of(body, f"`{custom_id}`: ")
    return bodies


def _as_json(value: object) -> object:
    if isinstance(value, (np.ndarray, np.generic)):
        return value.tolist()
    raise TypeError(f"`bodies`: JSON has no {type(value).__name__}")
