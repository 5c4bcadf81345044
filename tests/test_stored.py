"""A response that is said to be stored is on the disk."""

import json

import openai
import pytest
from harness import ENVIRONMENT, MODEL


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path))
    return tmp_path / "relay" / "responses"


def create(gateway, **fields):
    return gateway.openai.responses.create(model=MODEL, input="Hello", max_output_tokens=8, temperature=0, **fields)


def test_stored_responses_and_their_deletion_outlast_a_killed_gateway(folder, swarm):
    swarm.serve("0..8")
    first = swarm.gateway()
    whole, deleted = create(first), create(first)
    went_on = create(first, previous_response_id=whole.id, store=False)
    first.openai.responses.delete(deleted.id)
    with pytest.raises(openai.NotFoundError):
        first.openai.responses.delete(whole.output[0].id)
    streamed = next(event.response for event in create(first, stream=True) if event.type == "response.incomplete")
    first.kill()

    second = swarm.gateway()
    for response in [whole, streamed]:
        assert response.store and second.openai.responses.retrieve(response.id) == response
    assert create(second, previous_response_id=whole.id, store=False).digest == went_on.digest
    for key, id in [("unused", deleted.id), ("unused", went_on.id), ("another", whole.id)]:
        with pytest.raises(openai.NotFoundError):
            second.openai.with_options(api_key=key).responses.retrieve(id)
    assert [path.stat().st_mode & 0o077 for path in [folder, *folder.iterdir()]] == [0, 0, 0]


def test_a_response_that_cannot_be_stored_is_never_said_to_be(folder, swarm):
    folder.parent.mkdir()
    folder.write_text("in the way")
    swarm.serve("0..8")
    gateway = swarm.gateway()
    with pytest.raises(openai.APIStatusError) as refusal:
        create(gateway, store=True)
    assert (refusal.value.status_code, refusal.value.code) == (507, "not_stored")
    stream = gateway.post("responses", input="a", max_output_tokens=2, store=True, stream=True).read()
    last = json.loads(stream.strip().rpartition(b"data: ")[2])
    assert (last["type"], last["error"]["code"], last["response"]["store"]) == ("response.failed", "not_stored", False)

    for response in [create(gateway), list(create(gateway, stream=True))[-1].response]:
        assert response.store is False and "cannot be stored" in response.store_error
    folder.unlink()
    assert gateway.openai.responses.retrieve(create(gateway, store=True).id).store
