"""A founder whose model is on a hub that is slow, is down, or changes while the swarm runs."""

import http.server
import json
import math
import threading
import time
from contextlib import ExitStack

import pytest
from harness import ENVIRONMENT, Process, reference, run, until
from test_small_disks import small_disk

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


def widened(files, filling):
    """The model with blocks of two chunks. Block 0's last tensor is made of `filling`."""
    config, stored = json.loads(files["config.json"]), files["model.safetensors"]
    header, body = json.loads(stored[8 : 8 + int.from_bytes(stored[:8], "little")]), b""
    header.pop("__metadata__", None)
    inner = 2**17 // config["hidden_size"]
    for name, tensor in header.items():
        if ".mlp." in name:
            tensor["shape"]["down_proj" in name] = inner
        data = (filling if "layers.0.mlp.down_proj" in name else b"\0") * 4 * math.prod(tensor["shape"])
        tensor["data_offsets"], body = [len(body), len(body) + len(data)], body + data
    head, config["intermediate_size"] = json.dumps(header).encode(), inner
    return files | {"config.json": json.dumps(config).encode(), "model.safetensors": len(head).to_bytes(8, "little") + head + body}


def test_a_block_stays_of_which_the_server_now_has_only_the_start(hub, serve, tmp_path):
    hub.commits[0] = widened(hub.commits[0], b"\0")
    with ExitStack() as keepers:
        disk = small_disk(keepers, tmp_path / "disk", 2_500_000)
        command = f"{MODEL} --join {serve(f'{MODEL} --span 0').address} --weights {disk}"
        peer = serve(f"{command} --blocks 0..1")
        peer.until("serving")
        peer.kill()
        hub.commits[0] = widened(hub.commits[0], b"\1")
        peer = serve(f"{command} --blocks 1..2")
        until(lambda: "block 0 stays" in peer.stderr() or "deleted block 0" in peer.stderr())
        assert any(disk.glob("*/block-0"))


def test_a_founder_passes_weights_on_once_the_hub_is_back_with_its_history_squashed(hub, serve, tmp_path):
    command = f"{MODEL} --span 0 --data {tmp_path}/founder"
    serve(command).kill()
    hub.commits, hub.is_closed = [{}, hub.commits[0]], True
    founder = serve(command)
    hub.is_closed = False
    assert serve(f"--join {founder.address} --blocks 1..2").until("serving")


@pytest.mark.parametrize("model", ["", MODEL])
def test_a_silent_hub_keeps_no_peer_from_the_weights_on_its_disk(hub, serve, tmp_path, monkeypatch, model):
    command = f"--span 3 --data {tmp_path}/founder"
    founder = serve(f"{MODEL} {command}")
    founder.until("serving")
    founder.kill()
    is_over, began = threading.Event(), time.monotonic()
    monkeypatch.setattr(Files, "do_GET", lambda _: is_over.wait())
    try:
        assert serve(f"{model} {command}").until("serving") and time.monotonic() - began < 10
    finally:
        is_over.set()
