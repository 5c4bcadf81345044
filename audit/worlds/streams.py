"""A world in which every API streams answers that are worth drafting."""

import json
import os
import re
from collections.abc import Callable

from judge.needs import Json
from world import World

from .claims import Claims, ask_through_faults
from .common import world
from .requests import as_float32

LETTERS = {"logit_bias": {str(letter): 100 for letter in b"abc"}}
LIST = {"type": "json_schema", "json_schema": {"name": "it", "schema": {"type": "array", "items": {"enum": [1, 2]}, "minItems": 99}}}
# The text in one event of each stream.
TEXT: dict[str, Callable[[Json], str]] = {
    "/v1/chat/completions": lambda it: "".join(choice["delta"].get("content") or "" for choice in it.get("choices", [])),
    "/v1/messages": lambda it: it.get("delta", {}).get("text", ""),
    "/v1/responses": lambda it: it["delta"] if it.get("type") == "response.output_text.delta" else "",
    "/api/chat": lambda it: it.get("message", {}).get("content", ""),
    "/api/generate": lambda it: it.get("response", ""),
}


@world
async def streams(w: World) -> None:
    """Every API streams text that repeats itself, also with scores or under a schema, 30 ms from the peers, under overlapping faults."""
    w.network.impair(15, 0)
    await w.bootstrap()
    await w.tiles(4, 3, step=4)
    (gateway,), (plain,) = await w.gateways(), await w.gateways(1, "--draft", "none")
    w.callers([plain], 4, tokens=(30, 80), **LETTERS)
    claims = Claims(w)
    await ask_through_faults(w, 14, lambda: stream(w, claims, gateway))
    await claims.settle()
    counts = {probe["host"]: probe["trips"] for probe in w.probes if probe["kind"] == "metrics"}
    saves_trips = counts[gateway]["trips"] < counts[gateway]["trip_tokens"]
    w.expect("97", "a gateway with no flag saved no trip", saves_trips, os.environ.get("RELAY_DRAFT") != "none")
    w.expect("97", "`--draft none` sent drafts", counts[plain]["trip_rows"], counts[plain]["trips"])


async def stream(w: World, claims: Claims, gateway: str) -> None:
    r = w.random
    path, words, count = r.choice([*TEXT, "/v1/chat/completions"]), f"Say {r.randrange(1000)}.", r.randint(30, 90)
    messages = [{"role": "user", "content": words}]
    rules = {"seed": r.randrange(1 << 30), "temperature": r.choice([0, 0.5, 1]), **LETTERS}
    if path == "/v1/chat/completions":
        rules |= r.choice([{}, {"logprobs": True}, {"logit_bias": {}, "response_format": LIST}])
    request = body = {"messages": messages, "max_tokens": count, **rules}
    if path == "/v1/responses":
        body = {"input": messages, "max_output_tokens": count, "store": False, **rules}
    elif path.startswith("/api"):
        body = {**({"messages": messages} if path == "/api/chat" else {"prompt": words}), "options": {"num_predict": count, **rules}}
    if not (answer := await claims.post(gateway, path, {**body, "stream": True})):
        return
    events = [json.loads(it) for it in re.findall(r"^(?:data: )?(\{.*)$", answer, re.MULTILINE)]
    got = ["".join(map(TEXT[path], events)), *set(re.findall(r'"digest":"(\w+)"', answer))]
    claims.add("89", f"a stream of {path}", got, request, lambda right: [right["text"], right["digest"]])
    if "logprobs" in rules:
        parts = [choice["logprobs"]["content"] for it in events for choice in it.get("choices", []) if choice.get("logprobs")]
        scores = as_float32([token["logprob"] for part in parts for token in part])
        claims.add("89", "a stream's scores", scores, request, lambda right: as_float32(right["logprobs"]))
