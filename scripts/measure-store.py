#!/usr/bin/env python3
"""What storing a conversation's responses costs in disk and in time.

    scripts/measure-store.py RELAY [TURNS [LETTERS]]

Each turn goes on by `previous_response_id`, on a model that takes next to no time. Times are medians of the last 20 turns.
"""

import http.client
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path


def converse(host: str, state: Path, turns: int = 300, letters: int = 1000) -> None:
    connection = http.client.HTTPConnection(host)
    times: dict[str, list[float]] = defaultdict(list)

    def call(name: str, method: str, path: str = "", **body: object) -> str:
        start = time.monotonic()
        connection.request(method, f"/v1/responses{path}", json.dumps(body) if body else None)
        answer = connection.getresponse().read()
        times[name].append(time.monotonic() - start)
        return str(json.loads(answer)["id"])

    ids: list[str | None] = [None]
    for turn in range(turns):
        text = random.Random(turn).randbytes(letters // 2).hex()
        fields = {"input": text, "previous_response_id": ids[-1], "max_output_tokens": 4}
        # The first fills the KV cache for both of the others.
        for name in ["prefill", "turn, not stored"] * (turn >= turns - 20):
            call(name, "POST", "", store=False, **fields)
        ids.append(call("turn, stored", "POST", "", store=True, **fields))
    files = [path.stat() for path in (state / "relay/responses").rglob("*")]
    print(f"{sum(it.st_size for it in files) / 1e6:.2f} MB, {sum(it.st_blocks for it in files) * 512 / 1e6:.2f} MB in blocks")
    for id in ids[:0:-1][:20]:
        for method in ["GET", "DELETE"]:
            call(method, method, f"/{id}")
    print("; ".join(f"{name}: {statistics.median(all[-20:]) * 1000:.1f} ms" for name, all in times.items()))


with tempfile.TemporaryDirectory() as state:
    flags = "--json -q up --model hashed:1 --peers 1 --span 1 --cache-positions 4000000 --http 127.0.0.1:0"
    environment = os.environ | {"XDG_STATE_HOME": state, "XDG_CACHE_HOME": f"{state}/cache"}
    with subprocess.Popen([sys.argv[1], *flags.split()], env=environment, stdout=subprocess.PIPE) as swarm:
        try:
            url = next(event["http"] for event in map(json.loads, swarm.stdout or []) if event["event"] == "ready")
            converse(url.removeprefix("http://"), Path(state), *map(int, sys.argv[2:]))
        finally:
            swarm.terminate()
