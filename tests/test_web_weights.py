"""A founder whose model is on a hub that is slow, is down, or changes while the swarm runs."""

import http.server
import json
import threading
import time

import pytest
from harness import ENVIRONMENT, Process, reference, run, until

MODEL = "--model hf:ada/fish"


class Files(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_GET(self):
        hub, (revision, _, name) = self.server, self.path.partition("/resolve/")[2].partition("/")
        commit = len(hub.commits) - 1 if revision == "main" else int(revision or "0")
        whole = hub.commits[commit].get(name)
        status, body, headers = 200, whole, {"x-repo-commit": f"{commit:040}", "etag": hub.etag}
        if whole is None or hub.is_closed:
            status, body = 403 if hub.is_closed else 404, b""
        elif asked := self.headers["range"]:
            first, last = map(int, asked.removeprefix("bytes=").split("-"))
            status, body, headers["content-range"] = 206, whole[first : last + 1], f"bytes {first}-{last}/{len(whole)}"
            hub.ranges.append(asked)
            time.sleep(hub.slow_range_s if asked == hub.ranges[0] else 0)
        self.send_response(status)
        for header in {**headers, "content-length": len(body)}.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)


def template(text):
    return {"tokenizer_config.json": json.dumps({"chat_template": "{{ messages[0].content }}" + text}).encode()}


@pytest.fixture
def hub(tmp_path, monkeypatch):
    run("export", tmp_path / "model", "--model", "seeded:3")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Files) as hub:
        hub.commits = [{file.name: file.read_bytes() for file in (tmp_path / "model").iterdir()} | template(".")]
        hub.etag, hub.is_closed, hub.ranges, hub.slow_range_s, hub.handle_error = '"1"', False, [], 0, lambda *_: None
        threading.Thread(target=hub.serve_forever, daemon=True).start()
        monkeypatch.setitem(ENVIRONMENT, "HF_ENDPOINT", f"http://127.0.0.1:{hub.server_port}")
        for place in ["CACHE", "STATE"]:
            monkeypatch.setitem(ENVIRONMENT, f"XDG_{place}_HOME", str(tmp_path / place))
        yield hub
        hub.shutdown()


@pytest.fixture
def serve(swarm):
    return lambda args: swarm.keep(Process(f"serve {args}"))


def test_weights_pass_through_after_another_upload_and_a_refusal_is_told(hub, serve):
    founder = serve(f"{MODEL} --span 0")
    hub.etag, hub.is_closed = '"2"', True
    volunteer = serve(f"--join {founder.address} --blocks 1..2")
    until(lambda: "cannot pass weights on" in founder.stderr() and "403" in founder.stderr())
    hub.is_closed = False
    assert volunteer.until("serving")


def test_a_chunk_passes_through_that_takes_the_server_over_ten_seconds(hub, serve):
    founder = serve(f"{MODEL} --span 0")
    hub.ranges, hub.slow_range_s = [], 11
    assert serve(f"--join {founder.address} --blocks 1..2").until("serving")


@pytest.mark.parametrize("home", ["--data {}/data", "--invite --listen 127.0.0.1:0"])
def test_a_founder_comes_back_to_its_commit(hub, serve, tmp_path, home):
    command = f"{MODEL} {home.format(tmp_path)}"
    first = serve(f"{command} --span 0")
    first.kill()
    hub.commits.append(hub.commits[0] | template("!!"))
    second = serve(f"{command} --span 3")
    assert second.until("serving") and second.peer == first.peer


def test_a_volunteer_joins_by_a_name_whose_template_has_been_mended_since(hub, serve, tmp_path):
    founder = serve(f"{MODEL} --span 0")
    hub.commits.append(hub.commits[0] | template("!!"))
    serve(f"--join {founder.address} {MODEL} --span 3").until("serving")
    answer = run(*f"generate --json --join {founder.address} --ids 1,2 --max-tokens 4 --temperature 0".split())
    assert reference([1, 2], 4, tmp_path / "model")["digest"] in answer.stdout.decode()


def test_peers_that_have_their_weights_come_back_while_the_hub_is_closed(hub, serve, tmp_path):
    founder = serve(f"{MODEL} --blocks 0..2 --data {tmp_path}/founder")
    volunteer = serve(f"{MODEL} --blocks 2..3 --data {tmp_path}/volunteer --join {founder.address}")
    assert founder.until("serving") and volunteer.until("serving")
    hub.is_closed = True
    for peer in [volunteer, founder]:
        peer.kill()
        assert serve(peer.args.removeprefix("serve")).until("serving")
