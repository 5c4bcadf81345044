#!/usr/bin/env python3
"""Simulates the main job at several sizes, and prints a table of what belonging to the swarm costs each node.

  scripts/measure-scale.py --out scale
  scripts/measure-scale.py --out small --peers 70 210 700 --load 0.1 -- --strategy shard_size=102

7,000 peers are scenarios/lanternfish-10x.toml, and take 400 minutes of CPU and 35 GB. Arguments after -- go to `relay lab run`.
A size that --out already has, from the same binary and arguments, is not run again. Exits 1 if a run broke a promise.
"""

import argparse
import hashlib
import json
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
SCENARIO = ROOT / "scenarios/lanternfish.toml"

# A row's title, the path to its scores, their names, and what they are divided by.
ROWS = [
    ("broken promises", "", "violations", 1),
    ("pace, p50 / p99, ms", "", "pace_p50 pace_p99", 1),
    ("a peer's adverts, median / most", "upkeep peer adverts", "p50 max", 1),
    ("a peer's tables, mean / peak, kB", "memory peer_table_bytes", "mean peak", 1000),
    ("a peer's saved rows, mean / peak", "memory peer_activations", "mean peak", 1),
    ("a peer's connections, median / p99 / most", "upkeep peer connections", "p50 p99 max", 1),
    ("a peer's control traffic, median / p99 / most, kB/s", "upkeep peer control_bytes_per_s", "p50 p99 max", 1000),
    ("a client's tables, mean / peak, kB", "memory client_table_bytes", "mean peak", 1000),
    ("a client's connections, median / most", "upkeep client connections", "p50 max", 1),
    ("a client's control traffic, median / most, kB/s", "upkeep client control_bytes_per_s", "p50 max", 1000),
    ("a bootstrap node's connections", "upkeep bootstrap connections", "max", 1),
    ("a bootstrap node's control traffic, kB/s", "upkeep bootstrap control_bytes_per_s", "max", 1000),
]


def settings(peers: int, load: float) -> list[str]:
    """What makes the main job one of so many peers, with `load` times its clients and sessions for each."""
    job = tomllib.loads(SCENARIO.read_text())
    size = peers / sum(kind["count"] for kind in job["peers"])
    counts = {
        "load.open_sessions": job["load"]["open_sessions"] * load,
        "events.0.who.busiest": job["events"][0]["who"]["busiest"],
    }
    counts |= {f"peers.{nth}.count": kind["count"] for nth, kind in enumerate(job["peers"])}
    counts |= {f"clients.{nth}.count": kind["count"] * load for nth, kind in enumerate(job["clients"])}
    scaled = [f"{name}={max(1, round(count * size))}" for name, count in counts.items()]
    return [f"--set={it}" for it in [*scaled, "network.real_transport=true", "measure_s=60", "tail_s=45"]]


def simulate(relay: Path, folder: Path, arguments: list[str]) -> Any:
    """The scores of one run."""
    inputs = relay.read_bytes() + SCENARIO.read_bytes() + repr(arguments).encode()
    kept = folder.with_suffix(f".{hashlib.sha256(inputs).hexdigest()[:12]}.json")
    if not kept.exists():
        command = [str(relay), "lab", "run", str(SCENARIO), "--simulate", f"--out={folder}", *arguments]
        run = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        last = run.stdout.strip().rpartition("\n")[2]
        if not last.startswith("{"):
            sys.exit(f"the run in {folder} gave no scores, and exited with {run.returncode}")
        kept.write_text(last)
    return json.loads(kept.read_text())


def cell(scores: Any, path: str, names: str, unit: int) -> str:
    for step in path.split():
        scores = scores.get(step, {})
    if any(scores.get(name) is None for name in names.split()):
        return ""
    values = [float(scores[name]) / unit for name in names.split()]
    return " / ".join(f"{value:,.{int(unit > 1 and value < 100)}f}" for value in values)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True, help="the folder for the runs")
    parser.add_argument("--peers", type=int, nargs="+", default=[700, 2100, 7000], help="the sizes %(default)s")
    parser.add_argument("--load", type=float, default=1, help="sessions for each peer, against the main job's [1]")
    parser.add_argument("--relay", type=Path, default=ROOT / "target/release/relay", help="[target/release/relay]")
    parser.add_argument("further", nargs="*", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.relay.is_file():
        parser.error(f"there is no {args.relay}: run `cargo build --release`, or give --relay")
    if min(*args.peers, args.load) <= 0:
        parser.error("--peers and --load must be positive")

    runs = [simulate(args.relay, args.out / str(n), settings(n, args.load) + args.further) for n in args.peers]
    print("| peers |", " | ".join(f"{peers:,}" for peers in args.peers), "|")
    print("| --- " * (len(runs) + 1) + "|")
    for title, path, names, unit in ROWS:
        print(f"| {title} |", " | ".join(cell(scores, path, names, unit) for scores in runs), "|")
    sys.exit(any(scores["violations"] for scores in runs))


if __name__ == "__main__":
    main()
