"""Gateways that share a folder of stored responses."""

import fcntl
import os

from harness import ENVIRONMENT, MODEL, until


def test_a_gateway_that_is_paused_while_it_stores_holds_up_no_other(swarm, tmp_path, monkeypatch):
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path))
    swarm.serve("0..8")
    responses, folder = swarm.gateway().openai.with_options(timeout=30).responses, tmp_path / "relay/responses"
    store = lambda: responses.create(model=MODEL, input=os.urandom(2500).hex(), max_output_tokens=2).id
    first = store()
    its_chunks = set(folder.glob("*.chunks/*"))
    with open(folder / "lock") as paused:
        fcntl.flock(paused, fcntl.LOCK_SH)
        responses.delete(first)
        second = store()
    responses.delete(second)
    until(lambda: its_chunks and not any(chunk.exists() for chunk in its_chunks))
