#!/usr/bin/env python3
"""Runs a scenario as processes, each region in a network namespace of its own, and really cuts one region off.

A `cut` event in a run on loopback only holds messages back. Here the kernel drops the packets, so TCP retransmits,
connections end and dials time out as they do between machines. The scenario must have no `cut` event of its own.

    scripts/cut-region.py target/release/relay scenario.toml --out run --cut asia=40..70 -- --set seed=2
"""

import argparse
import subprocess
import sys
import time
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))
from internet import Internet  # noqa: E402


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("relay", help="the binary")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--cut", required=True, metavar="REGION=FROM..UNTIL", help="in seconds from time 0")
    parser.add_argument("--settle-s", type=int, default=45)
    parser.add_argument("more", nargs="*", help="after --, further arguments of `relay lab run`")
    return parser.parse_intermixed_args()


def run_hosts(args, internet):
    """Returns the folder of each host's record."""
    regions = tomllib.loads(args.scenario.read_text())["network"]["regions"]
    machines = {region: internet.server() for region in regions}
    host = '[[hosts]]\naddress = "{}"\nregion = "{}"\nruns = ["peers", "clients"]\n'
    hosts = args.out / "hosts.toml"
    hosts.write_text("port = 7000\n" + "".join(host.format(it.public_ip, region) for region, it in machines.items()))

    start_at = int(time.time()) + 3
    folders, labs = [args.out / region for region in regions], []
    for part, (machine, folder) in enumerate(zip(machines.values(), folders)):
        options = {"hosts": hosts, "part": part, "start-at": start_at, "settle-s": args.settle_s, "out": folder}
        command = [args.relay, "lab", "run", args.scenario, *(f"--{key}={value}" for key, value in options.items())]
        with open(folder.with_suffix(".log"), "w") as log:
            labs.append(subprocess.Popen([*machine.prefix, *command, *args.more], stderr=log))
    internet.processes += labs

    region, period = args.cut.split("=")
    for act, at_s in zip((internet.cut, internet.heal), period.split("..")):
        time.sleep(max(0, start_at + args.settle_s + float(at_s) - time.time()))
        act(machines[region])
    if any([lab.wait() for lab in labs]):
        sys.exit(f"a host failed; see the logs in {args.out}")
    return folders


def main():
    args, internet = arguments(), Internet()
    args.out.mkdir(parents=True, exist_ok=True)
    try:
        folders = run_hosts(args, internet)
    finally:
        internet.close()
    merge = [args.relay, "lab", "merge", *folders, "--out", args.out / "merged", "--cut", args.cut]
    sys.exit(subprocess.run(merge).returncode)


if __name__ == "__main__":
    main()
