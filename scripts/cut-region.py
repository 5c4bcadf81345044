#!/usr/bin/env python3
"""Runs a scenario as processes, each region in a network namespace of its own, and really cuts one region off.

A `cut` event in a run on loopback only holds messages back. Here the kernel drops the packets, so TCP retransmits,
connections end and dials time out as they do between machines. The scenario must have no `cut` event of its own.

    scripts/cut-region.py target/release/relay scenario.toml --out run --cut asia=40..70 -- --set seed=2

With --client-cores, that region's clients are short of CPU from the cut on, as they are on a machine that its tunnel and its hypervisor
share. journal/swamped-heals.md has such runs.
"""

import argparse
import json
import os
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
    parser.add_argument("--delay-ms", type=float, default=0, help="each way between regions, by the kernel's path instead of the lab's edge")
    parser.add_argument("--real-links", action="store_true", help="activations have their full size, and no link is emulated")
    parser.add_argument("--client-cores", type=cores, metavar="N,N", help="for the clients of the region that is cut off, and no other process")
    parser.add_argument("--rivals", type=int, default=0, help="how many busy loops share those cores, from the cut on")
    parser.add_argument("--packets-per-s", type=int, help="the most that the region's link carries outwards, from the cut on")
    parser.add_argument("more", nargs="*", help="after --, further arguments of `relay lab run`")
    args = parser.parse_intermixed_args()
    if args.rivals and not args.client_cores:
        parser.error("--rivals needs --client-cores")
    if args.client_cores and not args.client_cores < os.sched_getaffinity(0):
        parser.error("--client-cores must name some of this process's cores, and leave others for the peers")
    return args


def cores(text: str) -> set[int]:
    return {int(core) for core in text.split(",")}


def confine_clients(lab: subprocess.Popen[bytes], to: set[int]) -> None:
    """Until the start, a host's only children are the processes of its clients."""
    for child in Path(f"/proc/{lab.pid}/task/{lab.pid}/children").read_text().split():
        os.sched_setaffinity(int(child), to)


def run_hosts(args, internet):
    """Returns the folder of each host's record."""
    regions = tomllib.loads(args.scenario.read_text())["network"]["regions"]
    machines = {region: internet.server() for region in regions}
    host = '[[hosts]]\naddress = "{}"\nregion = "{}"\nruns = ["peers", "clients"]\n'
    hosts = args.out / "hosts.toml"
    delays = "between_regions" if args.delay_ms else "none"
    head = f'port = 7000\nreal_delays = "{delays}"\nreal_links = {str(args.real_links).lower()}\n'
    hosts.write_text(head + "".join(host.format(it.public_ip, region) for region, it in machines.items()))

    start_at = int(time.time()) + 3
    folders, labs = [args.out / region for region in regions], []
    for part, (machine, folder) in enumerate(zip(machines.values(), folders)):
        options = {"hosts": hosts, "part": part, "start-at": start_at, "settle-s": args.settle_s, "out": folder}
        command = [args.relay, "lab", "run", args.scenario, *(f"--{key}={value}" for key, value in options.items())]
        with open(folder.with_suffix(".log"), "w") as log:
            labs.append(subprocess.Popen([*machine.prefix, *command, *args.more], stderr=log))
    internet.processes += labs

    region, period = args.cut.split("=")
    cut_at, heal_at = (start_at + args.settle_s + float(at_s) for at_s in period.split(".."))
    if args.client_cores:
        time.sleep(max(0, start_at - 0.5 - time.time()))
        confine_clients(labs[regions.index(region)], args.client_cores)
    time.sleep(max(0, cut_at - time.time()))
    internet.cut(machines[region])
    if args.packets_per_s:
        internet.throttle(machines[region], args.packets_per_s)
    for _ in range(args.rivals):
        internet.processes.append(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
        os.sched_setaffinity(internet.processes[-1].pid, args.client_cores)
    time.sleep(max(0, heal_at - time.time()))
    internet.heal(machines[region])
    if any([lab.wait() for lab in labs]):
        sys.exit(f"a host failed; see the logs in {args.out}")
    for region, machine in machines.items():
        print(f"{region} retransmitted {retransmitted_share(machine):.1%} of its segments", file=sys.stderr)
    if args.delay_ms:
        (line,) = json.loads(internet.core.run("ip", "-json", "-statistics", "link", "show", "delay"))
        sent = line["stats64"]["tx"]
        print(f"the delay line passed {sent['packets']} packets, and was too slow for {sent['dropped']}", file=sys.stderr)
    return folders


def retransmitted_share(machine):
    names, counts = (line.split() for line in machine.run("cat", "/proc/net/snmp").splitlines() if line.startswith("Tcp:"))
    counts = dict(zip(names, counts))
    return int(counts["RetransSegs"]) / int(counts["OutSegs"])


def main():
    args = arguments()
    if args.client_cores:
        os.sched_setaffinity(0, os.sched_getaffinity(0) - args.client_cores)
    internet = Internet(args.delay_ms)
    args.out.mkdir(parents=True, exist_ok=True)
    try:
        folders = run_hosts(args, internet)
    finally:
        internet.close()
    merge = [args.relay, "lab", "merge", *folders, "--out", args.out / "merged", "--cut", args.cut]
    sys.exit(subprocess.run(merge).returncode)


if __name__ == "__main__":
    main()
