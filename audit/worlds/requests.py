"""Worlds in which callers use more of the gateway than completions, while nodes fail."""

import array
import asyncio
import json
from asyncio import sleep

from reference import reference

from .common import world

SCHEMA = {
    "type": "object",
    "properties": {"depth": {"enum": [200, 1000]}, "glows": {"type": "boolean"}},
    "required": ["depth", "glows"],
    "additionalProperties": False,
}
SECRET = "a secret of the deep"


@world
async def stored(w):
    """Callers store responses, go on from them and delete some, while their gateway is stopped and killed, and peers fail."""
    await w.bootstrap()
    await w.tiles(4, 2, step=2)
    (gateway,) = await w.gateways(1, "--api-key", "ada", "--api-key", "ben")
    w.callers([gateway], 12, tokens=(30, 80), keys=("ada", "ben"))
    kept, gone = [], []

    async def converse(key):
        previous = None
        while w.loading:
            body = {
                "input": f"turn {w.random.randrange(1000)}",
                "max_output_tokens": 16,
                "store": w.random.random() < 0.85,
            }
            body |= {"previous_response_id": previous} if previous and w.random.random() < 0.7 else {}
            status, response = await w.request(gateway, "/v1/responses", body, key=key)
            if "previous_response_id" in body and status < 500 and status:
                w.expect("34", "a caller cannot go on from a stored response", status, 200)
            previous = None
            if status != 200:
                await sleep(0.5)
            elif not body["store"]:
                gone.append((key, response["id"]))
            elif w.random.random() < 0.15:
                if (await w.request(gateway, f"/v1/responses/{response['id']}", method="DELETE", key=key))[0] == 200:
                    gone.append((key, response["id"]))
            elif response["store"]:
                kept.append((key, response))
                previous = response["id"]
            await sleep(0.5)

    async def read_back(after):
        """Promise 34 lets a restart forget them. But a caller may have kept only the id, so that is lost data."""
        w.expect("34", "nothing was stored", bool(kept), True)
        for key, response in list(kept):
            path, other = f"/v1/responses/{response['id']}", "ben" if key == "ada" else "ada"
            status, again = await w.request(gateway, path, key=key)
            w.expect(
                "34",
                f"a stored response is lost or changed {after}",
                again["output"] if status == 200 else status,
                response["output"],
            )
            w.expect("34", "another key reads a stored response", (await w.request(gateway, path, key=other))[0], 404)
        for key, id in list(gone):
            w.expect(
                "34",
                "a response that was deleted, or not to be stored, is there",
                (await w.request(gateway, f"/v1/responses/{id}", key=key))[0],
                404,
            )

    for key in ("ada", "ada", "ben", "ben"):
        w.spawn(converse(key))
    await sleep(6)
    await w.harm("restart", w.busiest(), 2)
    await read_back("with no restart")
    for how in ("term-restart", "restart", "power"):
        await asyncio.gather(w.harm(how, [w.current[gateway]], 2), w.harm("pause", w.busiest(), 5))
        await sleep(5)
        await read_back("after a restart of its gateway")
    await w.finish(20)


@world
async def apis(w):
    """Every API is asked for choices, schemas, scores and embeddings, beside a light load, while peers fail one at a time."""
    await w.bootstrap()
    await w.tiles(4, 2, step=2)
    (gateway,) = await w.gateways(1, "--log", "relay=debug")
    w.callers([gateway], 6, tokens=(30, 80))
    # (promise, what was asked, what came back, the reference's request, what of its answer that must equal)
    claims = []

    async def post(path, body):
        status, answer = await w.request(gateway, path, body)
        w.expect("28", f"{path} fails although every block is held", status == 200 or answer, True)
        return answer if status == 200 else None

    async def ask_all():
        r = w.random
        messages, prompt = [{"role": "user", "content": f"{SECRET} {r.randrange(1000)}"}], w.ask(1, (2, 40))["prompt"]
        sampling = {"seed": r.randrange(1 << 30), "temperature": r.choice([0, 0.8, 1.2]), "top_k": r.choice([20, 200])}
        chat = {"messages": messages, "max_tokens": r.randint(16, 40), **sampling}
        proof = lambda answer: [answer["tokens"], answer["digest"]]
        for path, body in (
            ("/v1/messages", chat),
            ("/v1/responses", {"input": messages, "max_output_tokens": chat["max_tokens"], "store": False, **sampling}),
            (
                "/api/chat",
                {"messages": messages, "stream": False, "options": {"num_predict": chat["max_tokens"], **sampling}},
            ),
        ):
            if answer := await post(path, body):
                claims.append(("31", path, [answer["token_ids"], answer["digest"]], chat, proof))
        if answer := await post("/v1/chat/completions", {**chat, "n": 3}):
            w.expect("29", "`n` choices were not given", [c["index"] for c in answer["choices"]], [0, 1, 2])
            for c in answer["choices"]:
                claims.append(
                    (
                        "29",
                        "one of `n` choices",
                        [c["token_ids"], c["digest"]],
                        {**chat, "seed": chat["seed"] + c["index"]},
                        proof,
                    )
                )
        formatted = {
            **chat,
            "max_tokens": 200,
            "response_format": {"type": "json_schema", "json_schema": {"name": "fish", "schema": SCHEMA}},
        }
        if answer := await post("/v1/chat/completions", formatted):
            (c,) = answer["choices"]
            claims.append(("31", "an answer under a schema", [c["token_ids"], c["digest"]], formatted, proof))
            if c["finish_reason"] == "stop":
                w.expect("32", "an answer breaks its schema", follows_schema(c["message"]["content"]), True)
        if answer := await post("/v1/completions", {"prompt": prompt, "max_tokens": 0, "echo": True, "logprobs": 0}):
            scores = answer["choices"][0]["logprobs"]["token_logprobs"][1:]
            request = {"prompt": prompt, "max_tokens": 0, "echo": True, "logprobs": True}
            claims.append(
                (
                    "31",
                    "a prompt's scores",
                    as_float32(scores),
                    request,
                    lambda right: as_float32(right["logprobs"][1:]),
                )
            )
        if answer := await post("/v1/embeddings", {"input": prompt}):
            request = {"prompt": prompt, "max_tokens": 0, "embedding": "mean"}
            claims.append(
                (
                    "31",
                    "an embedding",
                    as_float32(answer["data"][0]["embedding"]),
                    request,
                    lambda right: as_float32(right["embedding"]),
                )
            )

    async def keep_asking():
        while w.loading:
            await ask_all()

    askers = [w.spawn(keep_asking()) for _ in range(4)]
    await sleep(4)
    for how in ("restart", "pause", "cut", "term-restart"):
        await w.harm(how, w.busiest(), 4)
        await sleep(4)
    w.loading = False
    await asyncio.wait(askers, timeout=30)
    await w.finish(20)
    answers = await asyncio.to_thread(reference, w.relay, w.model, [claim[3] for claim in claims])
    for (promise, what, got, _, part_of), answer in zip(claims, answers, strict=True):
        w.expect(promise, f"{what} is not the reference's", got, part_of(answer))
    w.expect("42", "a prompt is in the log", SECRET in open(w.current[gateway].log).read(), False)


@world
async def fields(w):
    """Fields that would change the answer, and requests that are refused, beside a light load."""
    await w.bootstrap()
    await w.tiles(6, 1, step=1)
    (gateway,) = await w.gateways(1, "--log", "relay=debug")
    w.callers([gateway], 4)
    user = {"role": "user", "content": "Hello"}

    async def tokens(path="/v1/chat/completions", **body):
        """None if the request was refused."""
        status, answer = await w.request(gateway, path, body)
        w.expect("35", "a request is neither answered nor refused with 400", status in (200, 400), True)
        return answer.get("choices", [answer])[0]["token_ids"] if status == 200 else None

    for names in (
        ("max_tokens", "max_completion_tokens"),
        ("max_completion_tokens", "max_tokens"),
        ("n_predict", "max_tokens"),
    ):
        got = await tokens(messages=[user], **dict(zip(names, (2, 20))))
        w.expect("29", "of two limits the higher counts", got and len(got), 2)
    ollama = lambda **options: tokens("/api/generate", prompt="a", stream=False, options={"num_predict": 60, **options})
    first, second = [await ollama(seed=-1, temperature=1) for _ in range(2)]
    w.expect("30", "Ollama's seed -1 is not random", first is not None and first == second, False)
    window, whole = (
        await ollama(temperature=0, repeat_penalty=3, repeat_last_n=0),
        await ollama(temperature=0, repeat_penalty=3),
    )
    w.expect("30", "`repeat_last_n` is ignored", window == whole != await ollama(temperature=0), False)
    same = {"seed": 1, "temperature": 1, "max_tokens": 16}
    turn = {"role": "assistant", "content": "So."}
    for field, value, message in (
        ("images", ["aGk="], user),
        ("function_call", {"name": "f", "arguments": "{}"}, turn),
    ):
        plain, marked = [
            await tokens(messages=[user, turn, user, m, user], **same) for m in (message, {**message, field: value})
        ]
        w.expect("30", f"a message's `{field}` is ignored", marked == plain, False)
    for body in ({"messages": [SECRET]}, {"messages": [user], "temperature": SECRET}, {"messages": [{"role": SECRET}]}):
        await tokens(max_tokens=1, **body)
    await w.finish(20)
    w.expect("42", "a refused prompt is in the log", SECRET in open(w.current[gateway].log).read(), False)


def follows_schema(text):
    try:
        value = json.loads(text)
        return (
            sorted(value) == ["depth", "glows"] and value["depth"] in (200, 1000) and isinstance(value["glows"], bool)
        )
    except (ValueError, TypeError):
        return False


def as_float32(values):
    """The gateway writes a float with more digits than `relay reference` does."""
    return array.array("f", values).tolist()
