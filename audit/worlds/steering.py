"""A world in which callers steer and patch the model, and share passes over their prompts."""

import array

from judge.needs import Json
from world import World

from .claims import Claims, ask_through_faults, proof
from .common import world
from .drafts import FEW
from .requests import as_float32

WIDTH = 32


@world
async def steering(w: World) -> None:
    """Steered conversations, choices, scores, embeddings and hidden states, on uneven spans under overlapping faults. Many share a prompt."""
    w.network.impair(10, 0)
    await w.bootstrap()
    for span, copies in ((4, 2), (6, 1), (12, 1)):
        await w.tiles(span, copies, step=4, cache=200000)
    (gateway,) = await w.gateways()
    for more in ({}, FEW, FEW):
        w.callers([gateway], 3, tokens=(30, 100), prompt=(8, 60), turns=3, interventions=changes(w), **more)
    w.callers([gateway], 2, tokens=(30, 100), prompt=(8, 60), interventions=changes(w), verify=True, **FEW)
    first, claims = changes(w), Claims(w)
    lists, stems = [[], first, first[:2], changes(w)], [w.ask(1, (70, 150))["prompt"] for _ in range(3)]

    async def ask() -> None:
        common = {"prompt": w.random.choice(stems) + w.ask(1, (1, 8))["prompt"], "interventions": w.random.choice(lists)}
        if (way := w.random.choice([complete, choose, score, embed, read_states])) is not complete:
            sent = {"asked": w.now(), "client": w.current[gateway].index, "ask": common}
            w.probes.append({"kind": "prompt", **sent, "tokens": [], "notes": []})
        await way(w, claims, gateway, common)

    for interventions in lists:
        await complete(w, claims, gateway, {"prompt": [1] * 150, "interventions": interventions})
    await ask_through_faults(w, 8, ask)
    await claims.settle()


def changes(w: World) -> list[Json]:
    r = w.random
    vectors = [[r.randint(-64, 64) / 64 for _ in range(WIDTH)] for _ in range(4)]
    return [
        {"block": r.choice([3, 5, 7, 11]), "add": vectors[0], "from": r.randrange(8)},
        {"block": r.randrange(w.n), "replace": vectors[1:3], "positions": r.sample(range(8), 2)},
        {"block": r.randrange(w.n), "add": vectors[3]},
    ]


async def complete(w: World, _: Claims, gateway: str, common: Json) -> None:
    await w.call(gateway, {**w.ask((10, 30)), **common})


async def choose(w: World, claims: Claims, gateway: str, common: Json) -> None:
    request = {**w.ask((10, 30), plain=True), **common}
    if answer := await claims.post(gateway, "/v1/completions", {**request, "n": 3}):
        w.expect("29", "`n` choices were not given", [choice["index"] for choice in answer["choices"]], [0, 1, 2])
        for choice in answer["choices"]:
            claims.add("101", "one of `n` choices", proof(choice), {**request, "seed": request["seed"] + choice["index"]}, proof)


async def score(_: World, claims: Claims, gateway: str, common: Json) -> None:
    request = {**common, "max_tokens": 0, "echo": True}
    if answer := await claims.post(gateway, "/v1/completions", {**request, "logprobs": 0}):
        scores = as_float32(answer["choices"][0]["logprobs"]["token_logprobs"][1:])
        claims.add("99", "a prompt's scores", scores, {**request, "logprobs": True}, lambda right: as_float32(right["logprobs"][1:]))


async def embed(_: World, claims: Claims, gateway: str, common: Json) -> None:
    if answer := await claims.post(gateway, "/v1/embeddings", {"input": common["prompt"], "interventions": common["interventions"]}):
        request = {**common, "max_tokens": 0, "embedding": "mean"}
        claims.add("99", "an embedding", as_float32(answer["data"][0]["embedding"]), request, lambda right: as_float32(right["embedding"]))


async def read_states(w: World, claims: Claims, gateway: str, common: Json) -> None:
    blocks = sorted(w.random.sample(range(w.n), w.random.randint(1, 5)))
    if npy := await claims.post(gateway, "/v1/hidden_states", {**common, "blocks": blocks}):
        states = array.array("f", npy[10 + int.from_bytes(npy[8:10], "little") :]).tolist()
        request = {**common, "max_tokens": 0, "hidden_states": blocks}
        claims.add("99", "a hidden state", states, request, flat_states)


def flat_states(right: Json) -> list[float]:
    return array.array("f", [x for block in right["hidden_states"] for row in block for x in row]).tolist()
