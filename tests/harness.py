"""Real `relay` processes on loopback, driven only as docs/INTERFACE.md allows."""

import http.client
import json
import os
import queue
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import anthropic
import numpy as np
import openai
from prometheus_client.openmetrics.parser import text_string_to_metric_families

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", Path(__file__).parent.parent / "target"))
EXAMPLES = Path(__file__).parent.parent / "examples"
RELAY = str(TARGET / "debug" / "relay")
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("RELAY_")}
ENVIRONMENT["XDG_CACHE_HOME"] = str(TARGET.resolve() / "tmp")
STATE = tempfile.TemporaryDirectory(prefix="relay-state-")
ENVIRONMENT["XDG_STATE_HOME"] = STATE.name
# How long any wait may take, in seconds. It only turns a hang into a failure.
PATIENCE = 60
MODEL = "seeded:8"


def until(condition, within=PATIENCE):
    deadline = time.monotonic() + within
    while not (result := condition()):
        assert time.monotonic() < deadline, f"it did not happen within {within} s"
        time.sleep(0.02)
    return result


def run(*args, **options):
    return subprocess.run(
        [RELAY, *args], env=ENVIRONMENT, capture_output=True, timeout=PATIENCE, check=True, **options
    )


def reference(prompt, max_tokens, model=MODEL, **sampling):
    """The single-machine run's tokens and digest."""
    question = {"prompt": list(prompt), "max_tokens": max_tokens, **sampling}
    return json.loads(run("reference", "--model", str(model), input=json.dumps(question).encode()).stdout)


def proof(choice):
    """What an answer says of itself, in the shape of `reference`'s."""
    return {"tokens": choice.token_ids, "digest": choice.digest}


def as_float32(values):
    """The gateway writes a float with more digits than `relay reference` does."""
    return np.float32(values).tolist()


def text_of(tokens):
    return bytes(tokens).decode(errors="replace")


def request(url, method="GET", body=None, headers=None):
    """Sends a request, and returns its response unread. Closing that hangs up."""
    host, _, path = url.removeprefix("http://").partition("/")
    connection = http.client.HTTPConnection(host, timeout=PATIENCE)
    body = json.dumps(body) if isinstance(body, dict) else body
    connection.request(method, f"/{path}", body, {"Connection": "close", **(headers or {})})
    return connection.getresponse()


def scrape(url):
    """Each sample by its name, followed by its labels' values, as Prometheus's own parser reads them."""
    families = text_string_to_metric_families(request(url).read().decode())
    samples = (sample for family in families for sample in family.samples)
    return {" ".join([sample.name, *sample.labels.values()]): sample.value for sample in samples}


class Process:
    """One `relay --json` command."""

    def __init__(self, args):
        self.args, self.log, self.unread = args, tempfile.NamedTemporaryFile(), queue.Queue()
        command = [RELAY, "--json", *args.split()]
        self.child = subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.PIPE, stderr=self.log)
        threading.Thread(
            target=lambda: [self.unread.put(line) for line in self.child.stdout], daemon=True
        ).start()
        listening = self.until("listening")
        self.peer, self.address = listening["peer"], listening["address"]

    def until(self, event):
        while (line := json.loads(self.unread.get(timeout=PATIENCE)))["event"] != event:
            assert line["event"] != "error", line
        return line

    def stderr(self):
        return Path(self.log.name).read_text()

    def kill(self):
        self.child.kill()
        self.child.wait()


class Gateway(Process):
    """`relay gateway` or `relay up`, once it is ready."""

    def __init__(self, args):
        super().__init__(f"{args} --http 127.0.0.1:0")
        self.url = self.until("ready")["http"]
        self.openai = openai.OpenAI(
            base_url=f"{self.url}/v1", api_key="unused", max_retries=0, timeout=PATIENCE
        )
        self.anthropic = anthropic.Anthropic(base_url=self.url, api_key="unused", max_retries=0, timeout=PATIENCE)

    def post(self, path="completions", **body):
        return request(f"{self.url}/v1/{path}", "POST", body)

    def metric(self, name):
        return scrape(f"{self.url}/metrics").get(f"relay_{name}", 0)


class Swarm:
    """Starts processes, and kills them all when it is left."""

    def __init__(self, model=MODEL):
        self.model, self.processes, self.join = model, [], None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            print(f"--- {process.args}\n{process.stderr()[-2000:]}")

    def keep(self, process):
        self.processes.append(process)
        return process

    def serve(self, blocks, args=""):
        """Starts a peer, and waits until a newcomer would find it."""
        self.join = self.join or self.keep(Process(f"serve --model {self.model} --span 0")).address
        peer = self.keep(Process(f"serve --join {self.join} --blocks {blocks} --metrics 127.0.0.1:0 {args}"))
        peer.metrics = peer.until("metrics")["http"]
        listed = lambda: json.loads(run("status", "--json", "--join", self.join).stdout)["peers"]
        until(lambda: any((entry["peer"], entry["state"]) == (peer.peer, "serving") for entry in listed()))
        return peer

    def gateway(self, args=""):
        return self.keep(Gateway(f"gateway --join {self.join} {args}"))

    def up(self, args):
        return self.keep(Gateway(f"up --model {self.model} {args}"))
