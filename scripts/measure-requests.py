#!/usr/bin/env python3
"""Times each kind of request through a gateway, verified and not, with lookup's drafts and without.

    scripts/measure-requests.py --model SmolLM2-135M-Instruct.Q4_1.gguf --blocks 30
    scripts/measure-requests.py --model seeded:12 --blocks 12 --round-trip-ms 0 --only embed

There are three hops, with two holders each. All peers and the gateways' machine are `--round-trip-ms` apart, in network namespaces that reach
nothing else, which needs /dev/net/tun and iproute2. A cell has the median answer's whole time in ms, and with drafts its tokens a trip.
A kind's answers must be the same in all cells. Each round has other prompts, and no gateway sees one twice unless the kind says so.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "tests"))
from internet import Internet

Json = dict[str, Any]

HOPS = 3
CELLS = [(verify, draft) for verify in ("--no-verify", "--verify") for draft in ("none", "lookup")]
CHAT = "/v1/chat/completions"
# What differs between two right answers.
LABELS = {"id", "item_id", "call_id", "created", "created_at", "completed_at", "sequence_number", "usage", "prompt_eval_count"}


@dataclass
class Kind:
    path: str
    body: Json
    # It is sent first, and not timed.
    before: Json | None = None


def kinds(seed: int, tokens: int) -> dict[str, Kind]:
    prompts = json.loads((ROOT / "scripts/draft-prompts.json").read_text())["held_out"]

    def prompt(kind: str) -> str:
        texts = [it["text"] for it in prompts if it["kind"] == kind]
        return str(texts[seed % len(texts)])

    sampling = {"seed": seed, "temperature": 0.8, "max_tokens": tokens}

    def chat(text: str, **fields: Any) -> Json:
        return {"messages": [{"role": "user", "content": text}], **sampling, **fields}

    def schema(properties: int) -> Json:
        types = [{"type": "string", "maxLength": 20}, {"type": "integer", "minimum": 0, "maximum": 3000}, {"enum": ["red", "green"]}]
        names = [f"{['name', 'year', 'colour'][nth % 3]}_of_fish_{nth // 3}" for nth in range(properties)]
        listed = {name: types[nth % 3] for nth, name in enumerate(names)}
        return {"type": "object", "properties": listed, "required": names, "additionalProperties": False}

    def formatted(schema: Json, text: str = "Describe some fish in JSON.") -> Json:
        return chat(text, response_format={"type": "json_schema", "json_schema": {"name": "answer", "schema": schema}})

    def tools(count: int) -> list[Json]:
        return [{"type": "function", "function": {"name": f"find_fish_{nth}", "parameters": schema(3)}} for nth in range(count)]

    prose, edit = prompt("prose"), prompt("edit")
    document = f"Document {seed}. " + " ".join(it["text"] for it in prompts)[:4000]
    hundreds = {"type": "array", "items": {"type": "integer", "multipleOf": 100}, "minItems": 8}
    apis: list[tuple[str, str, Json]] = [
        ("responses", "/v1/responses", {"input": prose, "seed": seed, "temperature": 0.8, "max_output_tokens": tokens}),
        ("messages", "/v1/messages", chat(prose)),
        ("ollama", "/api/chat", {"messages": chat(prose)["messages"], "options": {"seed": seed, "temperature": 0.8, "num_predict": tokens}}),
    ]
    return {
        "one token": Kind(CHAT, chat(prose, max_tokens=1)),
        "prose": Kind(CHAT, chat(prose)),
        "prose, streamed": Kind(CHAT, chat(prose, stream=True)),
        "code": Kind(CHAT, chat(prompt("code"))),
        "edit": Kind(CHAT, chat(edit)),
        "edit, stop strings": Kind(CHAT, chat(edit, stop=["return", "no such text"])),
        "prose, logprobs": Kind(CHAT, chat(prose, logprobs=True, top_logprobs=20)),
        "edit, logprobs": Kind(CHAT, chat(edit, logprobs=True, top_logprobs=20)),
        "edit, tools on offer": Kind(CHAT, chat(edit, tools=tools(1))),
        "a call of 1 tool": Kind(CHAT, chat("Find a fish.", tools=tools(1), tool_choice="required")),
        "a call of 12 tools": Kind(CHAT, chat("Find a fish.", tools=tools(12), tool_choice="required")),
        "schema of 3": Kind(CHAT, formatted(schema(3))),
        "schema of 60": Kind(CHAT, formatted(schema(60))),
        "overruled numbers": Kind(CHAT, formatted(hundreds, "Repeat this list: [1918, 1945, 1969, 1989, 1066, 1492, 1776, 1815]")),
        "n of 8": Kind(CHAT, chat(prose, n=8)),
        "follow-up": Kind(CHAT, chat(document + " Sum it up.", max_tokens=1), before=chat(document, max_tokens=1)),
        "scores": Kind("/v1/completions", {"prompt": f"{seed}. {edit}", "echo": True, "logprobs": 1, **sampling, "max_tokens": 0}),
        "embed 1": Kind("/v1/embeddings", {"input": f"{seed} fish"}),
        "embed 64": Kind("/v1/embeddings", {"input": [f"{nth} fish of {seed}" for nth in range(64)]}),
        **{name + ", streamed" * stream: Kind(path, {**body, "stream": stream}) for name, path, body in apis for stream in (False, True)},
    }


def post(url: str, body: Json) -> list[Json]:
    """The answer's parts."""
    request = urllib.request.Request(url, json.dumps(body).encode(), {"content-type": "application/json"})
    with urllib.request.urlopen(request, timeout=300) as reply:
        lines = [line.removeprefix(b"data: ").strip() for line in reply]
    return [json.loads(line) for line in lines if line.startswith(b"{")]


def substance(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: substance(it) for key, it in value.items() if key not in LABELS and not key.endswith("duration")}
    return [substance(it) for it in value] if isinstance(value, list) else value


def count_tokens(parts: list[Json]) -> int:
    """Those of its first choice."""
    if "choices" in parts[0]:
        return sum(len(it["token_ids"]) for part in parts for it in part["choices"] if it["index"] == 0)
    ends = [it.get("response", it) for it in parts]
    return int(max(it.get("eval_count") or (it.get("usage") or {}).get("output_tokens", 0) for it in ends))


def count_trips(url: str) -> tuple[float, float]:
    """The trips that sessions with drafts have made so far, and the tokens that those gave."""
    with urllib.request.urlopen(f"{url}/metrics") as reply:
        metrics = dict(line.split()[:2] for line in reply.read().decode().splitlines())
    return float(metrics["relay_gateway_trips_total"]), float(metrics["relay_gateway_trip_tokens_total"])


def ask(args: argparse.Namespace) -> None:
    """Runs on the gateways' machine."""
    titles = [f"{'verified' if verify == '--verify' else 'unverified'}, {draft}" for verify, draft in CELLS]
    print("| | tokens | " + " | ".join(titles) + " |\n|" + " --- |" * (len(CELLS) + 2))
    for url in args.gateways:
        post(url + CHAT, {**kinds(0, 4)["schema of 3"].body, "messages": [{"role": "user", "content": "Hi"}]})
    for name in kinds(0, 0):
        if args.only and not any(part in name for part in args.only):
            continue
        times: dict[str, list[tuple[float, int, float]]] = {url: [] for url in args.gateways}
        for seed in range(args.seed, args.seed + args.rounds):
            kind, answers = kinds(seed, args.tokens)[name], []
            for url, own in times.items():
                if kind.before:
                    post(url + kind.path, kind.before)
                before, began = count_trips(url), time.monotonic()
                parts = post(url + kind.path, kind.body)
                ms = 1000 * (time.monotonic() - began)
                trips, tokens = (now - then for now, then in zip(count_trips(url), before, strict=True))
                own.append((ms, count_tokens(parts), tokens / trips if trips else 0))
                answers.append(substance(parts[-1]))
            if any(it != answers[0] for it in answers):
                sys.exit(f"{name}: the answers differ: {answers}")
        medians = [statistics.median_low(own) for own in times.values()]
        cells = [f"{ms:.0f}" + (f"; {a_trip:.1f}" if a_trip else "") for ms, _, a_trip in medians]
        print(f"| {name} | {medians[0][1]} | " + " | ".join(cells) + " |", flush=True)


@contextlib.contextmanager
def swarm(args: argparse.Namespace) -> Iterator[tuple[Any, list[str]]]:
    """The gateways' machine, and their addresses there."""
    with tempfile.TemporaryDirectory() as home, contextlib.closing(Internet(args.round_trip_ms / 2)) as internet:
        environment = {name: value for name, value in os.environ.items() if not name.startswith("RELAY_")}
        environment |= {"XDG_CACHE_HOME": home, "XDG_STATE_HOME": home, "RELAY_MODEL": args.model}

        # A client that waits for a core sends no drafts, so no peer's prefill may share one with it.
        *others, last = map(str, sorted(os.sched_getaffinity(0)))

        def start(machine: Any, arguments: list[str], until: str) -> Json:
            cores = ",".join(others) if arguments[0] == "serve" and others else last
            command = [*machine.prefix, "taskset", "-c", cores, args.relay, "--json", "--quiet", *arguments]
            process = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)
            internet.processes.append(process)
            for event in map(json.loads, process.stdout or []):
                if event["event"] == "listening":
                    environment.setdefault("RELAY_JOIN", event["address"])
                if event["event"] == until:
                    return dict(event)
            sys.exit(f"relay {arguments[0]} has ended")

        for index in range(2 * HOPS):
            machine, hop = internet.server(), index % HOPS
            blocks = f"{args.blocks * hop // HOPS}..{args.blocks * (hop + 1) // HOPS}"
            start(machine, ["serve", "--blocks", blocks, "--priority", "normal", "--listen", f"{machine.public_ip}:7000"], "serving")
        client = internet.server()
        flags = ["gateway", "--http", "127.0.0.1:0", "--model-alias", "*"]
        yield client, [start(client, [*flags, verify, "--draft", draft], "ready")["http"] for verify, draft in CELLS]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--relay", default=ROOT / "target/release/relay", help="the binary to time")
    parser.add_argument("--model", required=True)
    parser.add_argument("--blocks", type=int, required=True, help="how many it has")
    parser.add_argument("--round-trip-ms", type=float, default=40)
    parser.add_argument("--tokens", type=int, default=48, help="the most in an answer")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1, help="the first round's; each later one has the next")
    parser.add_argument("--only", action="append", help="take only the kinds that have this in their names; may repeat")
    parser.add_argument("--gateways", nargs=len(CELLS), help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.gateways:
        return ask(args)
    with swarm(args) as (client, gateways):
        sys.exit(subprocess.call([*client.prefix, sys.executable, *sys.argv, "--gateways", *gateways]))


if __name__ == "__main__":
    main()
