"""The swarm as a whole, as a machine would see it that is never cut off."""

from .limits import FOREVER
from .needs import Json, Spells
from .spells import closed, meet, minus
from .truth import Truth

ANYWHERE = "anywhere"


def lacking(truth: Truth, holders: int = 1, blocks: list[int] | None = None) -> Spells:
    """When one of these blocks had fewer holders. The first spell is the swarm's start."""
    return list(minus([(0, FOREVER)], truth.held(ANYWHERE, holders, blocks)))


def lone(truth: Truth) -> Spells:
    """When a block went straight from several holders to one, and back."""
    return [spell for spell in lacking(truth, 2) if not meet(lacking(truth), *spell)]


def cut_off(truth: Truth, host: str) -> Spells:
    return list(closed((cut["t0"], cut["t1"]) for cut in truth.r["cuts"] if host in cut["a"]))


def answering(truth: Truth, node: Json) -> Spells:
    since = node.get("listening") or FOREVER
    return [(a, b) for a, b in minus([(since, node["ended"] or FOREVER)], closed(node["paused"]) + cut_off(truth, node["host"])) if a < b]


def dark(truth: Truth) -> Spells:
    """When no node was there to answer a gateway."""
    return list(minus([(0, FOREVER)], [spell for n in truth.nodes if n["kind"] in ("peer", "boot") for spell in answering(truth, n)]))


def faults(truth: Truth) -> list[float]:
    """When a node went down, froze or was cut off."""
    nodes = [n for n in truth.nodes if n["kind"] in ("peer", "boot", "gateway")]
    ends = [n["exited" if n["ended_by"] == "term" else "ended"] for n in nodes]
    return [t for t in ends if t] + [a for n in nodes for a, _ in n["paused"]] + [cut["t0"] for cut in truth.r["cuts"]]
