"""Worlds about commands that run by themselves: the reference on which the audit rests, invitations, and downloads."""

import asyncio
import http.server
import json
import os
import pathlib
import subprocess
import threading

from network import home_at

from .common import world


async def run(w, *args, text="", **variables):
    """In the audit's own namespace, with all that the command writes."""
    env = {**os.environ, **home_at(f"{w.folder}/disk-own"), "RELAY_DEVICE": "cpu", **variables}
    command = [w.relay, *map(str, args)]
    return await asyncio.to_thread(
        subprocess.run, command, input=text, env=env, capture_output=True, text=True, errors="replace", timeout=60
    )


@world
async def commands(w):
    """Beside a light load, the reference is held to itself, invitations are spoilt, and a Hub redirects a download to another host."""
    founder = await w.peer("p0", (0, w.n), step=2, found=True, flags=["--invite"])
    while "invitation" not in founder.said:
        await asyncio.sleep(0.1)
    w.boots = [founder.said["invitation"]["invitation"]]
    w.callers(await w.gateways(), 4, ramp=0)
    folder = pathlib.Path(w.folder, "model")
    await run(w, "export", "--model", w.model, folder)
    await check_reference(w, folder)
    await spoil_invitation(w, w.boots[0])
    await redirect_download(w, folder)
    await w.finish(20)


async def check_reference(w, folder):
    async def answers(asks, *flags, model=w.model):
        lines = "".join(json.dumps(ask) + "\n" for ask in asks)
        done = await run(w, "reference", "--quiet", "--model", model, *flags, text=lines)
        assert done.returncode == 0, done.stderr
        return [json.loads(line) for line in done.stdout.split("\n")[:-1]]

    r, asks = w.random, [w.ask((20, 80), (1, 150)) for _ in range(16)]
    asks = [{name: value for name, value in ask.items() if name != "logprobs"} for ask in asks]
    right = await answers(asks, "--threads", 1)

    def claims(spoil):
        return [{**ask, "claimed": spoil(list(answer["tokens"]))} for ask, answer in zip(asks, right)]

    def change_one(tokens):
        tokens[r.randrange(len(tokens))] ^= 1
        return tokens

    for what, spoil in (("right", list), ("wrong", change_one), ("short", lambda tokens: tokens[:7])):
        w.expect("47", f"a {what} `claimed` changes an answer", await answers(claims(spoil)), right)
    w.expect("47", "the order of requests changes an answer", (await answers(asks[::-1]))[::-1], right)
    w.expect("62", "the number of threads changes an answer", await answers(asks, "--threads", 5), right)
    w.expect("62", "its neighbours in a batch change an answer", await answers(asks[3:4]), right[3:4])
    tokens_of = lambda answers: [answer["tokens"] for answer in answers]
    exported = await answers(asks[:4], model=folder)
    w.expect("49", "the exported model answers otherwise", tokens_of(exported), tokens_of(right[:4]))
    little = (folder / "model.safetensors").stat().st_size // 2
    w.expect("47", "`--memory` changes an answer", await answers(asks[:4], "--memory", little, model=folder), exported)
    greedy = [{"prompt": ask["prompt"], "temperature": 0, "max_tokens": 1, "logits": True} for ask in asks]
    for answer in await answers(greedy):
        w.expect("47", "temperature 0 is not greedy", answer["tokens"], [answer["logits"].index(max(answer["logits"]))])


async def spoil_invitation(w, invitation):
    at = w.random.randrange(20, len(invitation) - 20)
    head, tail = invitation[:at], invitation[at:]
    pieces = [invitation[i : i + 16] for i in range(6, len(invitation) - 16)]
    spoilt = {
        "cut off": [invitation[:-5]],
        "mistyped": [head + "ab"[tail[0] == "a"] + tail[1:]],
        "very long": [invitation + tail * 1000],
        "of a later version": ["relay2" + invitation[6:]],
        "broken in two": [head, tail],
        "with an escape sequence": [head + "\x1b]0;owned\x07\x1b[2J" + tail],
        "in a link": [f"https://{invitation}/"],
    }
    for what, words in spoilt.items():
        for command in (["status"], ["gateway"], ["generate", "Hello", "--join"]):
            done = await run(w, *command, *words)
            said, case = done.stdout + done.stderr, f"`relay {command[0]}`, given an invitation {what},"
            w.expect("46", f"{case} does not exit with 2", done.returncode, 2)
            w.expect("79", f"{case} repeats it", any(piece in said for piece in pieces), False)
            w.expect("79", f"{case} steers the terminal", "\x1b" in said or "\x07" in said, False)


async def redirect_download(w, folder):
    """The Hub sends each file on to another port, as the real one does to another host."""
    token, seen = "hf_" + "s3cret" * 5, {"hub": [], "mirror": []}

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            is_hub, file = self.server is hub, folder / self.path.rpartition("/")[2]
            seen["hub" if is_hub else "mirror"].append(f"{self.path} {self.headers}")
            if not file.is_file():
                return self.answer(404)
            if is_hub:
                return self.answer(302, Location=f"http://127.0.0.1:{mirror.server_port}/{file.name}")
            data = file.read_bytes()
            first, last = self.headers.get("Range", "bytes=0-").removeprefix("bytes=").split("-")
            part = data[int(first) : int(last or len(data)) + 1]
            self.answer(206, part, **{"Content-Range": f"bytes {first}-{int(first) + len(part) - 1}/{len(data)}"})

        def answer(self, status, body=b"", **headers):
            self.send_response(status)
            for name, value in {**headers, "Content-Length": len(body)}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    hub, mirror = (http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in range(2))
    for server in (hub, mirror):
        threading.Thread(target=server.serve_forever, daemon=True).start()
    ask, endpoint = '{"prompt": [5], "max_tokens": 2}\n', f"http://127.0.0.1:{hub.server_port}"
    flags = ["--model", "hf:deep/fish", "--log", "debug"]
    done = await run(w, "reference", *flags, text=ask, HF_ENDPOINT=endpoint, HF_TOKEN=token)
    assert done.returncode == 0 and seen["mirror"], done.stderr[-500:]
    has_token = {name: any(token in request for request in requests) for name, requests in seen.items()}
    w.expect("65", "`HF_TOKEN` does not go to its endpoint alone", has_token, {"hub": True, "mirror": False})
    w.expect("65", "`HF_TOKEN` is in the log", token in done.stderr, False)
