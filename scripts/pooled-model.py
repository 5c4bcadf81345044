#!/usr/bin/env python3
"""Runs a model that none of its machines could hold, and checks every token against `relay reference`.

    scripts/pooled-model.py found HOST                        # on HOST: the founder and the gateway
    scripts/pooled-model.py volunteer HOST --data DIR         # on each other machine, and again after a power cut
    scripts/pooled-model.py users HOST --out sessions.jsonl   # on HOST; cut the power of some machines meanwhile
    scripts/pooled-model.py check sessions.jsonl              # on one large machine

    scripts/pooled-model.py rehearse                          # all of that on loopback, small, with a peer killed

The model comes from random-checkpoint.py, by default in the shape of Llama 3.3 70B Q4_K_M. Each machine runs its own
copy of that server, so that the weights cross no real link; with `volunteer --from-peers` they do. Flags that this script
does not know go to `relay`, such as `--memory 12GB`. It needs only Python and the `relay` binary.
"""

import argparse
import contextlib
import json
import random
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPTS = Path(__file__).resolve().parent
# Hashing the 70B takes the founder minutes, and fetching blocks may take volunteers longer.
PATIENCE_S = 3600
CHILDREN = contextlib.ExitStack()


def start(command, **options):
    """The process ends with this script."""
    child = CHILDREN.enter_context(subprocess.Popen(list(map(str, command)), text=True, **options))
    CHILDREN.callback(child.kill)
    return child


def model_url(args):
    command = [sys.executable, SCRIPTS / "random-checkpoint.py", args.shape, "--listen", f"127.0.0.1:{args.model_port}"]
    return start(command, stdout=subprocess.PIPE).stdout.readline().split()[0]


def wait_for(what, probe):
    print(f"waiting for {what}", file=sys.stderr, flush=True)
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if result := probe():
                return result
        time.sleep(0.5)
    sys.exit(f"gave up waiting for {what}")


def founder(args):
    wait_for("the founder", lambda: socket.create_connection((args.host, args.port), 5)).close()
    return f"{socket.gethostbyname(args.host)}:{args.port}"


def found(args, flags):
    url, listen = model_url(args), f"{socket.gethostbyname(args.host)}:{args.port}"
    start([args.relay, "serve", "--model", url, "--span", 0, "--listen", listen, *flags])
    return start([args.relay, "gateway", "--no-verify", "--join", founder(args), "--model", url, "--http", f"127.0.0.1:{args.http_port}", *flags])


def volunteer(args, flags):
    source = [] if args.from_peers else ["--model", model_url(args)]
    return start([args.relay, "serve", "--join", founder(args), *source, *flags])


def is_covered(args):
    status = subprocess.run([args.relay, "status", "--json", "--join", f"{args.host}:{args.port}"], capture_output=True)
    return status.returncode == 0 and min(block["holders"] for block in json.loads(status.stdout)["blocks"]) >= args.holders


def stream(args, seed, on_token):
    """One session, with the time of each token and notice."""
    draw = random.Random(seed)
    question = {"prompt": [draw.randrange(4096) for _ in range(args.prompt_tokens)], "max_tokens": args.max_tokens,
                "seed": seed, "temperature": 0.8}
    record = {"question": question, "began": time.time(), "tokens": [], "times": [], "notices": [], "digest": None}
    request = urllib.request.Request(f"http://127.0.0.1:{args.http_port}/v1/completions",
                                     json.dumps({**question, "stream": True}).encode(), {"Content-Type": "application/json"})
    try:
        for line in urllib.request.urlopen(request, timeout=PATIENCE_S):
            at = round(time.time() - record["began"], 3)
            if line.startswith(b": {") and (notice := json.loads(line[2:]))["event"] not in ["waiting", "progress"]:
                record["notices"].append({"at": at, **notice})
                sys.stderr.write(f"seed {seed}, at {at:.1f} s and token {len(record['tokens'])}: {json.dumps(notice)}\n")
            elif line.startswith(b"data: {"):
                chunk = json.loads(line[6:])
                record |= {key: chunk[key] for key in ["digest", "error"] if chunk.get(key)}
                for token in (token for choice in chunk.get("choices", []) for token in choice.get("token_ids") or []):
                    record["tokens"].append(token)
                    record["times"].append(at)
                    on_token(record)
    except OSError as error:
        record["error"] = error.read().decode() if hasattr(error, "read") else str(error)
    return record


def announce(record):
    if len(record["tokens"]) == 1:
        print(f"seed {record['question']['seed']} has its first token", file=sys.stderr, flush=True)


def users(args, on_token=announce):
    wait_for("the gateway", lambda: socket.create_connection(("127.0.0.1", args.http_port), 5)).close()
    wait_for(f"{args.holders} holders of every block", lambda: is_covered(args))
    with ThreadPoolExecutor(args.users) as pool:
        records = list(pool.map(lambda user: stream(args, args.seed + user, on_token), range(args.users)))
    Path(args.out).write_text("".join(json.dumps(record) + "\n" for record in records))
    print("| seed | tokens | first token, s | ms a token, median | mean | longest pause, s | routes | stalls | error |\n" + "| --- " * 9 + "|")
    for record in records:
        times, events = record["times"] or [0], [notice["event"] for notice in record["notices"]]
        gaps = [later - earlier for earlier, later in zip(times, times[1:])] or [0]
        print(f"| {record['question']['seed']} | {len(record['tokens'])} | {times[0]:.1f} | {1e3 * statistics.median(gaps):.0f} "
              f"| {1e3 * statistics.mean(gaps):.0f} | {max(gaps):.1f} | {events.count('route')} | {events.count('stalled')} "
              f"| {record.get('error', '')} |", flush=True)
    return records


def check(args, flags):
    records = [json.loads(line) for line in Path(args.out).read_text().splitlines()]
    questions = "".join(json.dumps({**record["question"], "claimed": record["tokens"]}) + "\n" for record in records)
    answers = subprocess.check_output([args.relay, "reference", "--model", model_url(args), *flags], input=questions, text=True)
    exact = [answer == {"tokens": record["tokens"], "digest": record["digest"]}
             for record, answer in zip(records, map(json.loads, answers.splitlines()), strict=True)]
    print(f"{sum(exact)} of {len(exact)} sessions have the tokens and the digest of the single-machine run")
    return all(exact)


def rehearse(args, flags):
    """Two holders of each half, and the one in the first session's route is killed after 10 tokens."""
    folder = Path(CHILDREN.enter_context(tempfile.TemporaryDirectory()))
    args.out, args.holders, args.model_port, flags = folder / "sessions.jsonl", 2, 0, ["--quiet", "--threads", "2", *flags]
    found(args, ["--weights", folder / "founder", *flags])
    peers = {}
    for index, blocks in enumerate(["0..8", "8..16"] * 2):
        source = ["--model", model_url(args)] if index < 2 else []
        peer = start([args.relay, "serve", "--json", "--join", founder(args), *source, "--blocks", blocks,
                      "--data", folder / str(index), *flags], stdout=subprocess.PIPE)
        peers[next(event["peer"] for event in map(json.loads, peer.stdout) if event["event"] == "listening")] = peer

    def kill_a_peer(record):
        if record["question"]["seed"] == args.seed and len(record["tokens"]) == 10:
            peers[[notice for notice in record["notices"] if notice["event"] == "route"][-1]["chain"][0][0]].kill()

    users(args, kill_a_peer)
    return check(args, flags)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
    parser.add_argument("role", choices=["found", "volunteer", "users", "check", "rehearse"])
    parser.add_argument("host", nargs="?", default="127.0.0.1", help="the founder's address; for `check`, the sessions' file")
    parser.add_argument("--relay", default=SCRIPTS.parent / "target/release/relay", help="the binary")
    parser.add_argument("--shape", default="70b", help="as for random-checkpoint.py")
    parser.add_argument("--port", type=int, default=4001, help="the founder's")
    parser.add_argument("--http-port", type=int, default=8080, help="the gateway's, on the founder's loopback")
    parser.add_argument("--model-port", type=int, default=8000, help="the checkpoint server's, on each machine's loopback")
    parser.add_argument("--from-peers", action="store_true", help="fetch weights from the swarm")
    parser.add_argument("--holders", type=int, default=1, help="start users once each block has so many")
    parser.add_argument("--users", type=int, default=4)
    parser.add_argument("--prompt-tokens", type=int, default=2000)
    parser.add_argument("--max-tokens", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1, help="the first user's")
    parser.add_argument("--out", default="sessions.jsonl")
    args, flags = parser.parse_known_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with CHILDREN:
        if args.role == "users":
            return any("error" in record for record in users(args))
        if args.role == "check":
            args.out = args.host
            return not check(args, flags)
        if args.role == "rehearse":
            args.shape = "small"
            return not rehearse(args, flags)
        return {"found": found, "volunteer": volunteer}[args.role](args, flags).wait()


if __name__ == "__main__":
    sys.exit(main())
