"""Names on the Hub as people have them, its commits, its refusals and its outages, against a stand-in for it."""

import http.server
import json
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import unquote

import pytest
from harness import ENVIRONMENT, PATIENCE, RELAY, Process, reference, run

FAMILIES = Path(__file__).parent.parent / "crates/model/tests/fixtures/families"
GGUF = FAMILIES / "qwen3/model-00001-of-00002.gguf"


def gguf(stem):
    return {file.name.replace("model", stem): file.read_bytes() for file in GGUF.parent.glob("*.gguf")}


class Hub(http.server.ThreadingHTTPServer):
    """It has `ada/fish`, which was once `old/fish`. `intercept` may answer first."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.commits, self.refs, self.asked = {}, {}, []
        self.url = f"http://127.0.0.1:{self.server_port}"

    def intercept(self, request):
        return None

    def handle_error(self, *_):
        pass

    def commit(self, files, ref="main"):
        self.refs[ref] = f"{len(self.commits):040}"
        self.commits[self.refs[ref]] = files

    def answer(self, request):
        path = request.path.partition("?")[0]
        if "/old/" in path:
            return 307, {"location": path.replace("/old/", "/ada/")}, b""
        _, owner, repository, kind, *rest = map(unquote, path.removeprefix("/api/models").split("/"))
        if (owner, repository) != ("ada", "fish"):
            return 404, {"x-error-code": "RepoNotFound"}, b""
        commit = self.refs.get(rest[0], rest[0])
        if commit not in self.commits:
            return 404, {"x-error-code": "RevisionNotFound"}, b""
        if kind == "revision":
            return 200, {}, json.dumps({"siblings": [{"rfilename": name} for name in self.commits[commit]]}).encode()
        whole, headers = self.commits[commit].get("/".join(rest[1:])), {"x-repo-commit": commit}
        if whole is None or kind != "resolve":
            return 404, headers | {"x-error-code": "EntryNotFound"}, b""
        if not request.headers["range"]:
            return 200, headers, whole
        first, last = map(int, request.headers["range"].removeprefix("bytes=").split("-"))
        return 206, headers | {"content-range": f"bytes {first}-{last}/{len(whole)}"}, whole[first : last + 1]


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_GET(self):
        self.server.asked.append(self.path)
        status, headers, body = self.server.intercept(self) or self.server.answer(self)
        self.send_response(status)
        for header in {**headers, "content-length": len(body)}.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def hub(tmp_path, monkeypatch):
    with Hub() as hub:
        threading.Thread(target=hub.serve_forever, daemon=True).start()
        monkeypatch.setitem(ENVIRONMENT, "HF_ENDPOINT", hub.url)
        monkeypatch.delitem(ENVIRONMENT, "HF_TOKEN", raising=False)
        for place in ["CACHE", "STATE"]:
            monkeypatch.setitem(ENVIRONMENT, f"XDG_{place}_HOME", str(tmp_path / place))
        hub.commit(gguf("fish-Q8_0"))
        yield hub
        hub.shutdown()


def ask(model, **variables):
    command, question = [RELAY, "reference", "--model", model], '{"prompt": [1], "max_tokens": 2}'
    return subprocess.run(command, check=False, input=question, env=ENVIRONMENT | variables, text=True, capture_output=True, timeout=PATIENCE)


def test_every_form_of_a_name_loads_its_model(hub, tmp_path):
    run("export", tmp_path / "model", "--model", "seeded:2")
    folder = {file.name: file.read_bytes() for file in (tmp_path / "model").iterdir()} | {"tokenizer_config.json": b"{}"}
    settings = {name: content for name, content in folder.items() if name.endswith(".json")}
    hub.commit(folder | {"fish.gguf": b"another"}, "refs/pr/3")
    hub.commit(settings | gguf("fish"), "my/branch")
    hub.commit(gguf("Q8_0/fish") | {"Q4_0/fish.gguf": b"another"}, "folders")
    page = f"{hub.url}/ada/fish"
    for model, names in {
        GGUF: [page, f"{page}/tree/main", f"{page}/blob/main/fish-Q8_0-00001-of-00002.gguf", f"{page}/resolve/main/fish-Q8_0-00001-of-00002.gguf?download=true",
               f"{page}/tree/folders/Q8_0", "hf://ada/fish", "hf.co/ada/fish:Q8_0", "ada/fish@my/branch", "old/fish"],
        tmp_path / "model": ["ada/fish@refs/pr/3", "ada/fish@refs%2Fpr%2F3", f"{page}/blob/refs%2Fpr%2F3/config.json"],
    }.items():
        digest = reference([1], 2, model)["digest"]
        for name in names:
            answer = ask(name)
            assert digest in answer.stdout, (name, answer.stderr)


@pytest.mark.parametrize("name", ["ada/fish", "old/fish:Q8_0", "{}/ada/fish/resolve/main/fish-Q8_0-00001-of-00002.gguf", "{}/ada/fish/tree/main"])
def test_a_founder_asks_only_for_its_own_commit(hub, swarm, tmp_path, name):
    command = f"serve --model {name.format(hub.url)} --data {tmp_path}/data --span 0"
    swarm.keep(Process(command)).kill()
    hub.commit({"fish-Q8_0.gguf": b"another", "fish-Q4_0.gguf": b"a third"})
    hub.asked.clear()
    founder = swarm.keep(Process(command))
    assert swarm.keep(Process(f"serve --join {founder.address} --blocks 0..1")).until("serving")
    assert hub.asked and all("0" * 40 in path for path in hub.asked)


def test_a_refusal_says_the_hubs_own_cause(hub):
    hub.intercept = lambda request: {
        "Bearer good": None,
        "Bearer new": (403, {"x-error-message": "Your request is awaiting a review."}, b""),
    }.get(request.headers["authorization"], (401, {"x-error-message": "Invalid credentials"}, b""))
    assert ask("ada/fish", HF_TOKEN="good\r\n").returncode == 0
    for name, token, cause in [
        ("ada/fish", "", "set HF_TOKEN"),
        ("ada/fish", "new", "awaiting a review"),
        ("ada/fish", "old", "Invalid credentials"),
        ("ada/fish", "go\nod", "HF_TOKEN has a space"),
        ("ada/fsh", "good", "no such repository"),
        ("ada/fish@mian", "good", "no such branch"),
    ]:
        refused = ask(name, HF_TOKEN=token)
        assert refused.returncode == 2 and cause in refused.stderr, refused.stderr


def test_an_outage_is_waited_out_once_the_hub_has_answered(hub):
    broken = []

    def break_off(request):
        if request.headers["range"] not in (None, "bytes=0-0"):
            broken.append(time.monotonic())
            if broken[-1] < broken[0] + 10:
                raise ConnectionResetError

    hub.intercept = break_off
    answer = ask("ada/fish")
    assert reference([1], 2, GGUF)["digest"] in answer.stdout and answer.stderr.count("trying on") == 1, answer.stderr


def test_a_folder_does_not_wait_for_a_list_of_its_files(hub, tmp_path):
    run("export", tmp_path / "model", "--model", "seeded:2")
    hub.commit({file.name: file.read_bytes() for file in (tmp_path / "model").iterdir()} | {"tokenizer_config.json": b"{}"})
    hub.intercept = lambda request: "/api/" in request.path and (502, {}, b"")
    assert reference([1], 2, tmp_path / "model")["digest"] in ask("ada/fish").stdout


def test_no_model_is_read_without_its_commit_because_the_hub_was_down(hub):
    hub.intercept = lambda request: request.path.endswith("config.json") and (502, {}, b"")
    refused = ask("ada/fish:Q8_0")
    assert refused.returncode == 1 and "cannot reach" in refused.stderr, refused.stderr


def test_a_server_that_fails_tls_is_asked_once(hub):
    calls = []

    def refuse(connection, _):
        calls.append(connection.recv(4096))
        connection.sendall(b"HTTP/1.1 400 This port has no TLS\r\n\r\n")

    hub.finish_request = refuse
    assert ask(hub.url.replace("http:", "https:") + "/fish.gguf").returncode == 2 and len(calls) == 1
