"""Uses an installed wheel as a newcomer would: `relay` from the path, and `relay_chain` from Python. scripts/package runs it."""

import json
import shutil
import subprocess

from relay_chain import Client

MODEL = ["--model", "seeded:8"]

assert not shutil.which("cargo"), "this environment has Rust, so it shows nothing"
up = subprocess.Popen(["relay", "up", *MODEL, "--peers", "2", "--http", "127.0.0.1:0", "--json"], stdout=subprocess.PIPE)
try:
    events = map(json.loads, up.stdout)
    address = next(event["address"] for event in events if event["event"] == "listening")
    url = next(event["http"] for event in events if event["event"] == "ready")

    generated = subprocess.check_output(["relay", "generate", "--join", address, "--max-tokens", "20", "--json"], input=b"fish")
    expected = subprocess.check_output(["relay", "reference", *MODEL], input=b'{"prompt": "fish", "max_tokens": 20}')
    assert json.loads(generated.splitlines()[-1])["digest"] == json.loads(expected)["digest"]
    assert Client(url).hidden_states("fish", blocks=[-1]).shape[:2] == (1, 4)
finally:
    up.kill()
print("the wheel's binary and its client work")
