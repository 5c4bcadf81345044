"""Steering and patching: changes to the residual stream, for a method's `interventions`."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, ClassVar

import numpy as np
from numpy.typing import ArrayLike

from .arguments import RelayError, from_either_end, integers, plain


@dataclass(frozen=True, eq=False)
class Intervention:
    """A change to the output of `block`, before any final norm.

    `values` is `[width]`, or `[positions, width]` with a row for each of `positions`. Without those, it applies to every
    position from `start` on, generated ones too. Negative blocks and positions count from the model's and the prompt's end.
    """

    block: int
    values: ArrayLike
    positions: Iterable[int] | None = None
    start: int | None = None
    verb: ClassVar[str]

    def as_json(self, blocks: int, prompt_length: int | None) -> dict[str, Any]:
        """An item of a request's `interventions`. Several prompts have no one length."""

        def place(position: int) -> int:
            if position >= 0:
                return position
            if prompt_length is None:
                raise RelayError("`interventions`: a negative position needs a method that takes one prompt", "bad_input")
            return from_either_end(position, prompt_length, "interventions", "position")

        values = np.array(plain(self.values), dtype=np.float32)
        if not np.isfinite(values).all():
            raise RelayError("`interventions`: a vector has a number that is not finite", "bad_input")
        [block] = integers([self.block], "block")
        item = {"block": from_either_end(block, blocks, "interventions", "block"), self.verb: values.tolist()}
        if self.positions is not None:
            item["positions"] = [place(position) for position in integers(self.positions, "positions")]
        if self.start is not None:
            item["from"] = place(*integers([self.start], "start"))
        return item


class Add(Intervention):
    """Steering: `values` are added to the block's output."""

    verb = "add"


class Replace(Intervention):
    """Patching: `values` take the place of the block's output."""

    verb = "replace"
