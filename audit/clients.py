"""The load: callers who ask again as soon as they are answered, and write down all that they get."""

import http.client
import itertools
import json
import random
import subprocess
import threading

from record import events, now
from swarm import AUTHORIZATION, HTTP_PORT

CALLERS_OF_EACH_DOOR = 120
# These come on top, and do not count towards a full load.
VERIFYING_CALLERS_OF_EACH_DOOR = 8
RAMP_S = 12
RETRY_S = 3


class Load:
    def __init__(self, swarm, seed):
        self.swarm, self.seed = swarm, seed
        self.numbers = itertools.count()
        self.closing = threading.Event()
        self.threads = []

    def start(self):
        doors = [None, *self.swarm.gateways]
        for number, gateway in enumerate(doors * CALLERS_OF_EACH_DOOR):
            self.spawn(self.call, random.Random(f"{self.seed} {number}"), gateway, False)
        for number, gateway in enumerate(doors * VERIFYING_CALLERS_OF_EACH_DOOR):
            self.spawn(self.call, random.Random(f"{self.seed} verifying {number}"), gateway, True)

    def spawn(self, work, *arguments):
        self.threads.append(threading.Thread(target=work, args=arguments, daemon=True))
        self.threads[-1].start()

    def streaming(self):
        ordinary = [s for s in self.swarm.record.all("session") if not s["verify"]]
        return [s for s in ordinary if "ended" not in s and events(s, "token")]

    def call(self, dice, gateway, verify):
        self.closing.wait(dice.uniform(0, RAMP_S))
        while not self.closing.is_set():
            if gateway:
                session = self.complete(dice, gateway, verify)
            else:
                session = self.generate(dice, [*self.swarm.entrances(), dice.choice(self.swarm.peers)], verify)
            if not events(session, "token"):
                self.closing.wait(dice.uniform(0.5, 1.5) * RETRY_S)

    def begin(self, dice, door, **fields):
        request = {
            "prompt": [dice.randrange(256) for _ in range(dice.choice([1, 8, 30, 120]))],
            "max_tokens": dice.randint(20, 60),
            "seed": dice.randrange(2**32),
            "temperature": dice.choice([0, 0.8, 1.3]),
            "top_k": dice.choice([0, 0, 20]),
            "top_p": dice.choice([1, 1, 0.9]),
        }
        return self.swarm.record.add("session", id=next(self.numbers), door=door, request=request, events=[], **fields)

    def generate(self, dice, join, verify=False):
        patience = dice.choice([600] * 19 + [6])
        session = self.begin(dice, "generate", join=[node.name for node in join], patience=patience, verify=verify)
        request = dict(session["request"])
        flags = ["--ids=" + ",".join(map(str, request.pop("prompt"))), f"--stall-timeout={patience}s"]
        flags += [f"--{name.replace('_', '-')}={value}" for name, value in request.items()]
        flags += ["--verify"] if verify else []
        command = self.swarm.command(self.swarm.callers, "generate", "--quiet", *flags, join=join)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            for line in process.stdout:
                note(session, **json.loads(line))
        session.update(exit=process.returncode, ended=now())
        return session

    def complete(self, dice, gateway, verify):
        session = self.begin(dice, gateway.name, hang_up_after=dice.choice([None] * 19 + [5]), verify=verify)
        connection = http.client.HTTPConnection(gateway.host.ip, HTTP_PORT)
        body = json.dumps({**session["request"], "stream": True, **({"verify": True} if verify else {})})
        try:
            connection.request("POST", "/v1/completions", body, AUTHORIZATION)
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
            for choice in part.get("choices", []):
                for token in choice["token_ids"]:
                    note(session, event="token", id=token)
                if choice["finish_reason"]:
                    note(session, event="done", digest=part.get("digest"), seed=part.get("seed"))
        if session["hang_up_after"] and len(events(session, "token")) >= session["hang_up_after"]:
            return note(session, event="hung_up")
