"""A response that is said to be stored is on the disk."""

import itertools
import json
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import openai
import pytest
from harness import ENVIRONMENT, MODEL, Swarm, until

QUICK = "hashed:1"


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
    assert len(list(folder.glob("*.jsonl"))) == 2
    assert {path.stat().st_mode & 0o077 for path in [folder, *folder.rglob("*")] if path.name != "lock"} == {0}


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


def text(seed, letters=3000):
    return random.Random(seed).randbytes(letters // 2).hex()


def say(gateway, input, previous=None, **fields):
    return gateway.openai.responses.create(
        model=QUICK, input=input, previous_response_id=previous and previous.id, max_output_tokens=2, temperature=0, **fields
    )


def conversation_of(gateway, response):
    """A digest that depends on each of its letters."""
    assert gateway.openai.responses.retrieve(response.id) == response
    return say(gateway, "Go on", response, store=False).digest


def on_disk(folder):
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


@pytest.fixture
def quick(folder):
    """A swarm for long conversations."""
    with Swarm(QUICK) as swarm:
        swarm.serve("0..1", "--cache-positions 1000000")
        yield swarm


@pytest.mark.parametrize("way", ["by id", "by references", "sent again"])
def test_ten_times_the_turns_take_about_ten_times_the_disk_and_the_last_outlasts_the_others(folder, quick, way):
    gateway, responses, items, sizes = quick.gateway(), [None], [], []
    for turn in range(60):
        items.append({"role": "user", "content": text(turn)})
        responses.append(say(gateway, items[-1:], responses[-1]) if way == "by id" else say(gateway, items))
        items += [item.to_dict() if way == "sent again" else {"id": item.id} for item in responses[-1].output]
        sizes.append(on_disk(folder))
    assert sizes[59] < 15 * sizes[5]

    whole = say(gateway, [*items, {"role": "user", "content": "Go on"}], store=False).digest
    for response in responses[1:-1]:
        gateway.openai.responses.delete(response.id)
    gateway.kill()
    gateway = quick.gateway()
    assert conversation_of(gateway, responses[-1]) == whole
    gateway.openai.responses.delete(responses[-1].id)
    assert on_disk(folder) == 0


def test_a_caller_who_has_filled_their_room_shuts_no_other_out(folder, quick):
    first = quick.gateway()
    say(first, "Hello")
    first.kill()
    next(folder.rglob("*.jsonl.copy")).unlink()
    os.truncate(next(folder.glob("*.jsonl")), 1 << 30)
    gateway = quick.gateway()
    assert "1024 MiB; delete some" in say(gateway, "Hello").store_error
    gateway.openai.api_key = "another"
    assert say(gateway, "Go on", say(gateway, text(0, 50_000))).store


def test_gateways_that_are_killed_while_they_store_and_delete_lose_nothing_and_leave_nothing(folder, quick):
    kept, seeds = {}, itertools.count()

    def converse(gateway, own):
        """Goes on from any of its `own` responses, and deletes some."""
        with suppress(openai.APIConnectionError):
            for seed in seeds:
                previous = random.Random(seed).choice([None, *own])
                item = {"role": "user", "content": text(seed, 6000)}
                own.append(response := say(gateway, [item], previous, store=True))
                before = kept[previous.id][1] if previous else []
                kept[response.id] = response, [*before, item, *(it.to_dict() for it in response.output)]
                if previous and seed % 2:
                    own.remove(kept.pop(previous.id)[0])
                    gateway.openai.responses.delete(previous.id)

    callers = [[] for _ in range(4)]
    for round in range(1, 9):
        gateways = [quick.gateway(), quick.gateway()]
        with ThreadPoolExecutor(4) as pool:
            ends = pool.map(converse, gateways * 2, callers)
            try:
                until(lambda: len(kept) >= 8 * round)
            finally:
                [gateway.kill() for gateway in gateways]
            list(ends)

    gateway = quick.gateway()
    for response, items in kept.values():
        whole = say(gateway, [*items, {"role": "user", "content": "Go on"}], store=False)
        assert conversation_of(gateway, response) == whole.digest
    for file in list(folder.glob("*.jsonl")):
        gateway.openai.responses.delete(f"resp_{file.stem[33:]}")
    assert list(folder.glob("*.chunks/*")) == []


@pytest.fixture
def small_disk(quick, tmp_path, monkeypatch):
    """The folder for responses, on a file system of 1 MB."""
    script = 'mount -t tmpfs -o size=1m none "$0" && echo && exec cat'
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(["unshare", "--map-root-user", "--mount", "sh", "-c", script, tmp_path], **pipes) as keeper:
        if not keeper.stdout.readline():
            pytest.skip(f"no mount namespaces: {keeper.stderr.read().decode()}")
        disk = Path(f"/proc/{keeper.pid}/root{tmp_path}")
        monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(disk))
        yield disk / "relay" / "responses"


def fill(folder, but):
    filler = folder.with_name("filler")
    with suppress(OSError):
        filler.write_bytes(bytes(1 << 20))
    os.truncate(filler, filler.stat().st_size - but)
    return filler


def test_a_full_disk_loses_nothing_and_deleting_makes_room_on_it(quick, small_disk):
    gateway = quick.gateway()
    first = say(gateway, text(1, 20_000))
    second, other = say(gateway, text(2, 20_000), first), say(gateway, text(3, 100_000))
    whole, before = conversation_of(gateway, second), on_disk(small_disk)
    for room in [24_576, 12_288, 0]:
        fill(small_disk, but=room)
        assert "No space left" in say(gateway, text(4, 40_000), second).store_error
        assert on_disk(small_disk) == before
    for response in [first, other]:
        gateway.openai.responses.delete(response.id)
    assert conversation_of(gateway, second) == whole and say(gateway, text(4, 40_000), second).store


def test_second_copies_that_are_added_later_leave_room_for_new_responses(quick, small_disk):
    gateway = quick.gateway()
    first = say(gateway, text(1, 150_000))
    gateway.kill()
    for copy in list(small_disk.rglob("*.copy")):
        copy.unlink()
    fill(small_disk, but=81_920)
    gateway = quick.gateway()
    until(lambda: "no second copy yet" in gateway.stderr())
    assert gateway.openai.responses.retrieve(first.id) == first and say(gateway, text(2, 5000)).store
