"""What earlier releases have written opens whole."""

import json
import shutil
import subprocess
import time

import internet
import pytest
from actor import GREETING
from harness import ENVIRONMENT, PATIENCE, RELAY, request, until
from playwright.sync_api import expect
from released import ASK, FOUND, RELEASES, at_home, running, unpack
from test_dashboard import browser, open_chat, type_in  # noqa: F401
from test_stored import conversation_of, fill, folder, on_disk, quick, small_disk  # noqa: F401
from test_terminal import Terminal

# ruff: noqa: F811

KEY_LETTERS = len("relay1") + 33 * 8 // 5


@pytest.fixture
def alone():
    """The prefix for commands that have a loopback of their own, since the files name ports."""
    if reason := internet.why_not():
        pytest.skip(f"no network namespaces: {reason}")
    machine = internet.Machine(["unshare", "--map-root-user", "--net"])
    yield machine.prefix
    machine.keeper.communicate()


@pytest.mark.parametrize("release", RELEASES)
def test_keys_and_folders(release, tmp_path, alone):
    said = unpack(release, tmp_path)

    def run(user, args, until):
        return running(alone, tmp_path / user, args, until)

    def digest(user, args):
        with run(user, f"{ASK} {args}", "done") as answer:
            return answer["done"]["digest"]

    with run("founder", FOUND, "invitation") as founder:
        invitation = founder["invitation"]["invitation"]
    # The key comes first, and then the model's id, which changed for every checkpoint between the two releases.
    alike = KEY_LETTERS if release == "cd07f714" else None
    assert invitation[:alike] == said["invitation"][:alike]

    # The second time, they open what the first has made of them.
    for client in ["client", "newcomer"]:
        with run("friend", f"serve --join {invitation} --data data", "serving") as friend:
            assert friend["listening"] == said["friend"] and "fetching" not in friend
            assert digest("friend", f"--join {invitation}") == said["digest"]
            with run("founder", FOUND, "invitation") as founder:
                assert founder["listening"] == said["founder"]
                assert digest(client, f"--join {invitation}") == said["digest"]
        with run("operator", "serve --swarm-key key --data data", "serving") as operator:
            assert operator["listening"] == said["operator"]
            assert digest("operator", f"--swarm-key key --join {said['operator']['address']}")


def test_a_founder_shuts_somebody_out_at_her_first_start_after_the_upgrade(tmp_path, alone):
    old, home = unpack("9d86995d", tmp_path)["invitation"], tmp_path / "founder"
    next(home.rglob("swarm.key")).unlink()
    with running(alone, home, f"{FOUND} --join {old}", "error") as refused:
        assert "nobody would be shut out" in refused["error"]["message"]
    with running(alone, home, FOUND, "invitation") as founder:
        assert founder["invitation"]["invitation"][:KEY_LETTERS] != old[:KEY_LETTERS]


@pytest.mark.parametrize("release", RELEASES)
def test_the_dashboard_s_conversations(release, tmp_path, actor, browser):
    unpack(release, tmp_path)
    state = json.loads((tmp_path / "browser.json").read_text())
    state["origins"][0]["origin"] = actor.url
    page, greeting = open_chat(browser.new_page(storage_state=state), actor.url), "".join(GREETING)
    expect(page.locator("#chats option")).to_have_text(["three", "one"])
    expect(page.locator(".question, .answer")).to_have_text(["three", greeting])
    page.get_by_label("Earlier conversations").select_option(label="one")
    turns = ["one", greeting, "two 🐟", greeting, "four"]
    assert [content for _, content in type_in(page, "four")] == turns
    page.reload()
    expect(page.locator(".question, .answer")).to_have_text([*turns, greeting])
    expect(page.locator("#chats option")).to_have_text(["one", "three"])


@pytest.mark.parametrize("release", RELEASES)
def test_the_history_of_a_chat_on_a_terminal(release, tmp_path, swarm, monkeypatch, request):
    unpack(release, tmp_path)
    swarm.serve("0..8")
    monkeypatch.setitem(ENVIRONMENT, "XDG_CACHE_HOME", at_home(tmp_path / "talker")["XDG_CACHE_HOME"])
    terminal = Terminal("chat", "--join", swarm.join)
    request.addfinalizer(terminal.kill)
    terminal.until(">>>$")
    terminal.type("\x1b[A")
    terminal.until(">>> lanternfish$")


@pytest.fixture
def old(tmp_path):
    """The folder of 4fe21244's responses, and what it said of them."""
    return tmp_path / "gateway/relay/responses", unpack("4fe21244", tmp_path)["responses"]


def expect_whole(gateway, stored):
    assert len(stored) == 10
    for each in stored:
        gateway.openai.api_key = each["key"]
        response = gateway.openai.responses.retrieve(each["body"]["id"])
        assert (response.to_dict(), conversation_of(gateway, response)) == (each["body"], each["digest"])


def unmigrated(folder):
    return sum(file.read_bytes().startswith(b"[") for file in folder.glob("*.jsonl"))


def test_stored_responses_are_whole_wherever_their_migration_is_killed(folder, quick, old, monkeypatch, tmp_path_factory):
    """Each gateway is killed as soon as it is seen to make a file. Another reads a copy of what it has left."""
    (migrated, stored), reader, halfway = old, quick.gateway(), 0
    before, environment = on_disk(migrated), ENVIRONMENT | {"XDG_STATE_HOME": migrated.parent.parent}
    original, attempts = shutil.copytree(migrated, tmp_path_factory.mktemp("original") / "responses"), 1
    while unmigrated(migrated) or not halfway:
        if not unmigrated(migrated):
            assert (attempts := attempts + 1) <= 10, "no kill fell within the migration"
            shutil.rmtree(migrated)
            shutil.copytree(original, migrated)
        names, left = set(migrated.rglob("*")), unmigrated(migrated)
        command = [RELAY, "gateway", "--quiet", "--join", quick.join, "--http", "127.0.0.1:0"]
        with subprocess.Popen(command, env=environment) as victim:
            try:
                deadline = time.monotonic() + PATIENCE
                while set(migrated.rglob("*")) <= names and unmigrated(migrated) == left:
                    assert time.monotonic() < deadline, "the migration does not go on"
            finally:
                victim.kill()
        halfway += unmigrated(migrated) > 0
        shutil.rmtree(folder, ignore_errors=True)
        shutil.copytree(migrated, folder)
        expect_whole(reader, stored)
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", environment["XDG_STATE_HOME"])
    expect_whole(quick.gateway(), stored)
    until(lambda: not any(migrated.rglob(".relay-draft-*")))
    first_copies = [file for file in migrated.rglob("*") if file.is_file() and file.suffix != ".copy"]
    assert sum(file.stat().st_size for file in first_copies) < before


def test_stored_responses_are_whole_on_a_disk_that_is_too_full_to_migrate_them(quick, small_disk, old):
    shutil.copytree(old[0], small_disk)
    filler = fill(small_disk, but=4096)
    gateway = quick.gateway()
    until(lambda: "left as they are" in gateway.stderr())
    expect_whole(gateway, old[1])
    gateway.kill()

    filler.unlink()
    gateway = quick.gateway()
    until(lambda: not unmigrated(small_disk))
    expect_whole(gateway, old[1])


STORING = [release for release in RELEASES if release != "cd07f714"]


@pytest.mark.parametrize("release", STORING)
def test_a_release_s_responses_get_second_copies_from_which_damage_is_mended(release, quick, tmp_path, monkeypatch):
    stored, folder = unpack(release, tmp_path)["responses"], tmp_path / "gateway/relay/responses"
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path / "gateway"))
    first_copies = lambda: [*folder.glob("*.jsonl"), *folder.glob(f"*.chunks/{'?' * 32}")]
    gateway = quick.gateway()
    until(lambda: len(list(folder.rglob("*.copy"))) == len(first_copies()))
    gateway.kill()

    sound = {file: file.read_bytes() for file in first_copies()}
    for file, text in sound.items():
        file.write_bytes(text[:-9] + bytes([text[-9] ^ 1]) + text[-8:])
    gateway = quick.gateway()
    expect_whole(gateway, stored)
    until(lambda: all(file.read_bytes() == text for file, text in sound.items()))
    for each in stored:
        gateway.openai.with_options(api_key=each["key"]).responses.delete(each["body"]["id"])
    until(lambda: not any(folder.glob("*.chunks")))
    assert on_disk(folder) == 0


@pytest.mark.parametrize("release", STORING)
def test_a_release_s_responses_get_checksums_so_that_damage_is_named_and_a_restore_mends_it(release, quick, tmp_path, monkeypatch):
    stored, folder = unpack(release, tmp_path)["responses"], tmp_path / "gateway/relay/responses"
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path / "gateway"))
    gateway = quick.gateway()
    expect_whole(gateway, stored)
    until(lambda: all(file.read_bytes().startswith(b'{"blake3"') for file in folder.glob("*.jsonl")))
    gateway.kill()

    sound = {file: file.read_bytes() for file in folder.glob("*.jsonl")}
    for file, text in sound.items():
        for copy in folder.rglob(f"{file.name}*"):
            copy.write_bytes(text.replace(b"assistant", b"assistent"))
    gateway = quick.gateway()
    until(lambda: all(file.name in gateway.stderr() for file in sound) and "chunks all stay" in gateway.stderr())
    for each in stored:
        assert request(f"{gateway.url}/v1/responses/{each['body']['id']}", headers={"x-api-key": each["key"]}).status == 500
    for file, text in sound.items():
        file.write_bytes(text)
    expect_whole(gateway, stored)
