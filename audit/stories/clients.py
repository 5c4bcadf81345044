"""The load: callers who ask again as soon as they are answered, and write down all that they get."""

import http.client
import itertools
import json
import random
import subprocess
import threading

from network import HTTP_PORT

from .record import events, now
from .swarm import API_KEYS, authorization

RAMP_S = 12
RETRY_S = 3


def short_request(dice, tokens=(20, 60)):
    return {
        "prompt": [dice.randrange(256) for _ in range(dice.choice([1, 8, 30, 120]))],
        "max_tokens": dice.randint(*tokens),
        "seed": dice.randrange(2**32),
        "temperature": dice.choice([0, 0.8, 1.3]),
        "top_k": dice.choice([0, 0, 20]),
        "top_p": dice.choice([1, 1, 0.9]),
    }


class Load:
    def __init__(self, swarm, seed):
        self.swarm, self.seed = swarm, seed
        self.numbers = itertools.count()
        self.closing = threading.Event()
        self.threads = []
        self.all_verify = False

    def start(self, callers, verifying=0, draw=short_request):
        """So many callers for each door: `relay generate`, and every gateway."""
        self.draw, self.all_verify = draw, not callers
        doors = [None, *self.swarm.gateways]
        for number, gateway in enumerate(doors * callers):
            self.spawn(self.call, random.Random(f"{self.seed} {number}"), gateway, False)
        for number, gateway in enumerate(doors * verifying):
            self.spawn(self.call, random.Random(f"{self.seed} verifying {number}"), gateway, True)

    def spawn(self, work, *arguments):
        self.threads.append(threading.Thread(target=work, args=arguments, daemon=True))
        self.threads[-1].start()

    def streaming(self):
        """Verified sessions come on top of a full load, unless there are no others."""
        counted = [s for s in self.swarm.record.all("session") if s["verify"] == self.all_verify]
        return [s for s in counted if "ended" not in s and events(s, "token")]

    def call(self, dice, gateway, verify):
        self.closing.wait(dice.uniform(0, RAMP_S))
        while not self.closing.is_set():
            if gateway:
                session = self.complete(dice, gateway, verify)
            else:
                session = self.generate(dice, [*self.swarm.entrances(), dice.choice(self.swarm.peers)], verify)
            if not events(session, "token"):
                self.closing.wait(dice.uniform(0.5, 1.5) * RETRY_S)

    def begin(self, door, request, **fields):
        return self.swarm.record.add("session", id=next(self.numbers), door=door, request=request, events=[], **fields)

    def generate(self, dice, join, verify=False):
        patience = dice.choice([600] * 19 + [6])
        return self.ask_generate(self.draw(dice), join, verify, patience)

    def complete(self, dice, gateway, verify):
        hang_up_after = dice.choice([None] * 19 + [5])
        return self.ask_gateway(self.draw(dice), gateway, verify=verify, hang_up_after=hang_up_after)

    def ask_generate(self, request, join, verify=False, patience=600):
        session = self.begin("generate", request, join=[node.name for node in join], patience=patience, verify=verify)
        request = dict(request)
        flags = ["--ids=" + ",".join(map(str, request.pop("prompt"))), f"--stall-timeout={patience}s"]
        flags += [f"--{name.replace('_', '-')}={value}" for name, value in request.items()]
        flags += ["--verify"] if verify else []
        command = self.swarm.command(self.swarm.callers, "generate", "--quiet", *flags, join=join)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            for line in process.stdout:
                note(session, **json.loads(line))
        session.update(exit=process.returncode, ended=now())
        return session

    def ask_gateway(self, request, gateway, key=API_KEYS[0], verify=False, hang_up_after=None):
        session = self.begin(gateway.name, request, key=key, hang_up_after=hang_up_after, verify=verify)
        connection = http.client.HTTPConnection(gateway.host.ip, HTTP_PORT)
        body = json.dumps({**request, "stream": True, "stream_options": {"include_usage": True}, "verify": verify})
        path = "/v1/chat/completions" if "messages" in request else "/v1/completions"
        try:
            connection.request("POST", path, body, authorization(key))
            with connection.getresponse() as response:
                session.update(status=response.status, retry_after=response.getheader("Retry-After"))
                if response.status == 200:
                    read_stream(session, response)
                else:
                    note(session, event="error", **json.load(response)["error"])
        except (OSError, http.client.HTTPException) as error:
            note(session, event="broken", message=repr(error))
        connection.close()
        session["ended"] = now()
        return session


def note(session, **event):
    session["events"].append({**event, "t": now()})


def read_stream(session, response):
    """Writes server-sent events down in the words of `relay generate --json`."""
    for line in map(bytes.decode, response):
        if line.startswith(": "):
            note(session, **json.loads(line[2:]))
        elif line.startswith("data: [DONE]"):
            note(session, event="[DONE]")
        elif line.startswith("data: "):
            part = json.loads(line[6:])
            if "error" in part:
                note(session, event="error", **part["error"])
            if part.get("usage"):
                session["usage"] = part["usage"]
            for choice in part.get("choices", []):
                text = choice.get("text") or choice.get("delta", {}).get("content") or ""
                session["text"] = session.get("text", "") + text
                for token in choice.get("token_ids", []):
                    note(session, event="token", id=token)
                if choice["finish_reason"]:
                    ending = {name: choice.get(name, part.get(name)) for name in ("digest", "seed", "finish_reason")}
                    note(session, event="done", **ending)
        if session["hang_up_after"] and len(events(session, "token")) >= session["hang_up_after"]:
            return note(session, event="hung_up")
