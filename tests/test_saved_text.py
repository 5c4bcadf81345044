"""Text means the same however an editor or a shell has left it."""

from pathlib import Path

import pytest
from harness import ENVIRONMENT, MODEL, Process, request, run


@pytest.mark.parametrize("command, text", [
    ("generate --json --max-tokens 3 --join JOIN", "Hi"),
    ("chat --json --max-tokens 3 --seed 1 --join JOIN", "Hi"),
    (f"reference --model {MODEL}", '{"prompt": [1], "max_tokens": 3}'),
])
def test_a_byte_order_mark_on_stdin_changes_no_digest(swarm, command, text):
    swarm.serve("0..8")
    args = command.replace("JOIN", swarm.join).split()
    plain, marked = (run(*args, input=text.encode(encoding)).stdout.splitlines()[-1] for encoding in ["utf-8", "utf-8-sig"])
    assert b"digest" in plain and marked == plain


def test_a_list_in_a_variable_may_have_spaces(swarm, monkeypatch):
    peer = swarm.serve("0..8")
    monkeypatch.setitem(ENVIRONMENT, "RELAY_API_KEY", "a, b\r")
    assert request(swarm.gateway().url + "/v1/models", headers={"x-api-key": "b"}).status == 200
    assert peer.peer.encode() in run("status", "--json", "--join", f"{swarm.join}, {peer.address}").stdout


def test_a_swarm_s_key_may_have_been_through_an_editor(swarm, tmp_path):
    key, copy = tmp_path / "key", tmp_path / "copy"
    run("key", key)
    copy.write_bytes(("\r\n" + key.read_text().replace("\n", " \r\n")).encode("utf-8-sig"))
    founder = swarm.keep(Process(f"serve --model {MODEL} --span 0 --swarm-key {key}"))
    assert MODEL.encode() in run("status", "--json", "--join", founder.address, "--swarm-key", copy).stdout


def test_the_service_can_see_devices():
    assert "\nPrivateDevices" not in (Path(__file__).parent.parent / "docs/relay.service").read_text()
