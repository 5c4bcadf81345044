"""What earlier releases have left on their users' disks. releases/README.md says how to add one."""

import json
import random
import shutil
import subprocess
import sys
import tarfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch

import harness
from actor import write_actor
from harness import ENVIRONMENT, PATIENCE, Swarm
from playwright.sync_api import sync_playwright
from test_dashboard import CHROMIUM, open_chat, type_in
from test_terminal import Terminal

ARCHIVES = Path(__file__).parent / "releases"
RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in ARCHIVES.glob("*.tar.xz"))
CHECKPOINT = Path(__file__).parent.parent / "crates/model/tests/fixtures/families/qwen2/folder"
FOUND = "serve --invite --model model --span 0 --listen 127.0.0.1:4001"
ASK = "generate --ids 1,2,3 --max-tokens 8"

Json = dict[str, Any]


def unpack(release: str, into: Path) -> Json:
    """Returns what the release said when it wrote the files."""
    with tarfile.open(ARCHIVES / f"{release}.tar.xz") as archive:
        archive.extractall(into)
    return dict(json.loads((into / "said.json").read_text()))


def at_home(home: Path) -> dict[str, str]:
    return {"XDG_CACHE_HOME": str(home / "cache"), "XDG_STATE_HOME": str(home / "state")}


@contextmanager
def running(prefix: list[str], home: Path, args: str, until: str) -> Iterator[dict[str, Json]]:
    """Runs a command of the user at `home`, and gives its events up to the first of that name."""
    home.mkdir(exist_ok=True)
    command = [*prefix, "timeout", str(PATIENCE), harness.RELAY, "--json", *args.split()]
    with subprocess.Popen(command, cwd=home, env=ENVIRONMENT | at_home(home), stdout=subprocess.PIPE) as child:
        events: dict[str, Json] = {}
        try:
            while until not in events:
                line = child.stdout.readline() if child.stdout else b""
                assert line, events
                events[json.loads(line)["event"]] = json.loads(line)
            yield events
        finally:
            child.terminate()
            child.communicate()


def write_keys_and_folders(root: Path) -> Json:
    shutil.copytree(CHECKPOINT, root / "founder/model")
    with running([], root / "founder", FOUND, "invitation") as founder:
        invitation = founder["invitation"]["invitation"]
        with (
            running([], root / "friend", f"serve --join {invitation} --data data", "serving") as friend,
            running([], root / "client", f"{ASK} --join {invitation}", "done") as answer,
        ):
            said = {"invitation": invitation, "digest": answer["done"]["digest"]}
    (root / "operator").mkdir()
    harness.run("key", str(root / "operator/key"))
    with running([], root / "operator", "serve --model seeded:2 --swarm-key key --data data", "serving") as operator:
        users = {"founder": founder, "friend": friend, "operator": operator}
        return said | {name: events["listening"] for name, events in users.items()}


def write_conversations(root: Path) -> None:
    with Swarm(write_actor(root / "actor")) as swarm, sync_playwright() as playwright:
        swarm.serve("0..8")
        page = open_chat(playwright.chromium.launch(executable_path=CHROMIUM).new_page(), swarm.gateway().url)
        for questions in [["one", "two 🐟"], ["three"], ["deleted"]]:
            page.get_by_role("button", name="New chat", include_hidden=True).dispatch_event("click")
            for question in questions:
                type_in(page, question)
        page.get_by_role("button", name="Delete").click()
        page.context.storage_state(path=root / "browser.json", indexed_db=True)

        with patch.dict(ENVIRONMENT, at_home(root / "talker")), patch("test_terminal.RELAY", harness.RELAY):
            terminal = Terminal("chat", "--join", swarm.join, "--model", str(root / "actor"))
        terminal.until(">>>$")
        terminal.type("lanternfish\r")
        terminal.until("(?s)lanternfish\n.*>>>$")
        terminal.kill()
    shutil.rmtree(root / "actor")


def write_responses(root: Path) -> list[Json]:
    """Each with its key, and with the digest of the turn that goes on from it."""
    stored: list[Json] = []
    with Swarm("hashed:1") as swarm, patch.dict(ENVIRONMENT, {"XDG_STATE_HOME": str(root / "gateway")}):
        swarm.serve("0..1", "--cache-positions 1000000")
        client = swarm.gateway().openai
        for turn, previous in enumerate([None, 0, 1, 2, 3, 4, 5, 2, 7, None, 9]):
            client.api_key = "ada" if turn < 9 else "ben"
            items = [{"role": "user", "content": random.Random(turn).randbytes(900).hex() + ' "語"\n🐟' * 100}]
            items += [{"id": stored[0]["body"]["output"][0]["id"]}] if turn == 7 else []
            fields = {"model": "hashed:1", "max_output_tokens": 2, "temperature": 0}
            before = None if previous is None else stored[previous]["body"]["id"]
            body = client.responses.create(input=items, previous_response_id=before, **fields).to_dict()
            more = client.responses.create(input="Go on", previous_response_id=body["id"], store=False, **fields)
            stored.append({"key": client.api_key, "body": body, "digest": more.digest})
        client.with_options(api_key="ada").responses.delete(stored.pop(1)["body"]["id"])
    return stored if (root / "gateway").exists() else []


if __name__ == "__main__":
    harness.RELAY, release = sys.argv[1:]
    # The founder's files name her model's path.
    root = Path("/tmp/relay-release")
    root.mkdir()
    write_conversations(root)
    (root / "said.json").write_text(json.dumps(write_keys_and_folders(root) | {"responses": write_responses(root)}))
    subprocess.run(["tar", "cJf", ARCHIVES / f"{release}.tar.xz", "-C", root, "."], check=True)
    shutil.rmtree(root)
