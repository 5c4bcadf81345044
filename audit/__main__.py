"""Holds a real swarm, under load and faults, to what its documents promise. See journal/audit.md."""

import argparse
import collections
import os
import pathlib
import subprocess
import sys
import threading
import time

import forgeries
import network
from probes import Probes
from promises import CHECKS
from record import Record, events, now
from story import Story
from swarm import Swarm
from truth import Truth, reference_answers

ROOT = pathlib.Path(__file__).resolve().parent.parent


def main():
    parser = argparse.ArgumentParser(prog="python3 audit", description=__doc__)
    parser.add_argument("--relay", help="the binary to audit (default: build it)")
    parser.add_argument("--out", type=pathlib.Path, help="a new folder for the record (default: in runs/)")
    parser.add_argument("--seed", type=int, default=1, help="fixes what each caller asks")
    parser.add_argument("--check", type=pathlib.Path, metavar="OUT", help="only check a finished run again")
    options = parser.parse_args()
    if not options.relay:
        subprocess.run(["cargo", "build", "--release", "--locked", "-p", "relay"], cwd=ROOT, check=True)
        options.relay = str(ROOT / "target/release/relay")
        sys.argv += ["--relay", options.relay]
    out = options.check or options.out or ROOT / "runs" / time.strftime("audit-%Y%m%d-%H%M%S")
    if not options.check:
        run(options.relay, out, options.seed)
    record = Record.read(out / "record.jsonl")
    return judge(Truth(record, reference_answers(options.relay, record)), out)


def run(relay, out, seed):
    network.enter_sandbox()
    (out / "logs").mkdir(parents=True)
    record = Record()
    threading.Thread(target=watch_lag, args=[record], daemon=True).start()
    swarm = Swarm(relay, out, record)
    try:
        Story(swarm, seed).tell()
        print("load average: {:.0f} on {} cores".format(os.getloadavg()[0], os.cpu_count()))
        for node in swarm.bootstraps + swarm.peers + swarm.gateways:
            node.kill()
        Probes(relay, out / "probes", record).try_all()
    finally:
        record.write(out / "record.jsonl")


def watch_lag(record):
    while True:
        due = now() + 0.1
        time.sleep(0.1)
        if now() - due > 0.05:
            record.add("lag", late=round(now() - due, 3))


def judge(truth, out):
    describe(truth)
    findings = []
    for check in CHECKS:
        found = [f"{name(line)}: {problem}" for line, problem in check(truth)]
        print(f"{check.__name__:20}", f"BROKEN {len(found)} times" if found else "holds")
        print(*(f"    {finding}\n" for finding in found[:3]), sep="", end="")
        findings += [f"{check.__name__}: {finding}\n" for finding in found]
    (out / "findings.txt").write_text("".join(findings))
    missed = list(forgeries.unnoticed(truth))
    print(f"{len(forgeries.FORGERIES) - len(missed)} of {len(forgeries.FORGERIES)} forgeries caught", *missed, sep="; ")
    print(f"{len(findings)} findings; the record and the logs are in {out}")
    return 1 if findings or missed else 0


def name(line):
    return "session {id} ({door})".format(**line) if line["type"] == "session" else f"at {line['t']}"


def describe(truth):
    seen = collections.Counter(
        " ".join(filter(None, [event["event"], event.get("reason"), event.get("code")]))
        for session in truth.sessions
        for event in events(session, "token", "done", "stalled", "error", "hung_up")
    )
    print(f"{len(truth.sessions)} sessions:", ", ".join(f"{count} {what}" for what, count in sorted(seen.items())))
    verified = [s for s in truth.sessions if s["verify"]]
    print(f"{len(verified)} of them verified, with {sum(len(events(s, 'token')) for s in verified)} tokens")
    print("some block had no holder:", ", ".join(f"{since:.1f} to {until:.1f} s" for since, until in truth.holes[1:]))
    print(f"the audit's own clock was at most {max([0.05] + [lag['late'] for lag in truth.record.all('lag')])} s late")


sys.exit(main())
