"""`relay batch` while its file, its gateway and its swarm misbehave."""

import json
import shutil
import signal
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import internet
import pytest
from harness import ENVIRONMENT, RELAY, Swarm, until
from relay_chain import Client, read_batch
from test_batch import end, start, write_requests  # noqa: F401

# ruff: noqa: F811


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.seen.append(self.path)
        body = json.dumps({"data": [{"id": "any"}], "text": "a\u2028b"}, ensure_ascii=False).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.permits.acquire()
        self.do_GET()


@pytest.fixture
def server():
    """Stands in for a gateway or a proxy, and gives an answer only for a permit."""
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url, server.seen, server.permits = f"http://127.0.0.1:{server.server_port}", [], threading.Semaphore(0)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def halfway(server, start, folder):
    write_requests(folder, 8, 1, 1)
    batch = start(server, "--json", "--parallel", "2")
    server.permits.release(4)
    while json.loads(batch.stdout.readline())["done"] < 4:
        pass
    return batch


@pytest.mark.parametrize("edit", ["sed -i s/x/x/ out", "sed -i 1d out", "rm out", "mv out elsewhere"])
def test_every_answer_is_in_the_file_that_has_the_name_at_the_end(server, start, tmp_path, edit):
    batch = halfway(server, start, tmp_path)
    subprocess.run(edit.split(), cwd=tmp_path, check=True)
    server.permits.release(1)
    until(lambda: (tmp_path / "out").exists() and len(read_batch(tmp_path / "out")) == 5)
    assert "another `relay batch`" in end(start(server))[2]
    server.permits.release(3)
    assert end(batch)[0] == 0
    assert sorted(json.loads(line)["custom_id"] for line in (tmp_path / "out").read_text().splitlines()) == list("01234567")


def test_a_batch_whose_answers_were_overwritten_says_so_and_the_next_gives_them(server, start, tmp_path):
    batch, out = halfway(server, start, tmp_path), tmp_path / "out"
    out.write_bytes(out.read_bytes().splitlines(keepends=True)[0])
    server.permits.release(7)
    code, _, stderr = end(batch)
    assert code == 1 and "removed 3 answers" in stderr and "answered 8" not in stderr
    assert end(start(server))[0] == 0 and len(out.read_bytes().splitlines()) == len(read_batch(out)) == 8


def request_line(body):
    return f'{{"custom_id": "a", "url": "/v1/completions", "body": {body}}}'


@pytest.mark.parametrize("body, code", [
    ('{"format":{"a":100000000000000000001,"b":"\\u00e9"},"messages":[{"content":"Hi","role":"user"}]}', 0),
    ('{"messages": [{"role": "user", "content": "Hi"}], "format": {"b": "é", "a": 100000000000000000001}}', 2),
    ('{"messages": [{"role": "user", "content": "Hi"}], "format": {"a": 100000000000000000002, "b": "é"}}', 2),
])
def test_an_answer_stands_only_while_the_model_would_be_shown_the_same(server, start, tmp_path, body, code):
    first = '{"messages": [{"role": "user", "content": "Hi"}], "format": {"a": 100000000000000000001, "b": "é"}}'
    server.permits.release()
    for text, expected in [(first, 0), (body, code)]:
        (tmp_path / "in").write_text(request_line(text))
        assert end(start(server))[0] == expected


def test_an_answer_that_9d86995d_wrote_stands(server, start, tmp_path):
    (tmp_path / "in").write_text(request_line('{"prompt": "Hi", "logit_bias": {"9": 1, "1": 2}}'))
    (tmp_path / "out").write_text('{"id":"batch_req_b55a8e6c97a758113ef7c7aafb831232","custom_id":"a","response":{}}\n')
    assert end(start(server))[0] == 0


def test_a_line_that_is_far_too_long_fails_alone(gateway, start, tmp_path):
    write_requests(tmp_path, 3, 1, 1)
    with open(tmp_path / "in", "a") as file:
        file.write(request_line(json.dumps({"prompt": "a " * 10_000_000})))
    code, _, stderr = end(start(gateway, "--stall-timeout", "20s"))
    assert code == 2 and "line 4: a body may have" in stderr and len(read_batch(tmp_path / "out")) == 3


def test_a_large_batch_stops_at_a_hole_in_its_own_swarm_and_in_no_other(swarm, start, tmp_path):
    victim = swarm.serve("0..8")
    with Swarm("seeded:4") as other:
        holder = other.serve("0..4", "--step-ms 50")
        gateway = swarm.gateway(f"--also {other.join} --draft none")
        victim.kill()
        write_requests(tmp_path, 200, 3, 30)
        assert end(start(gateway, "--stall-timeout", "1s"))[0] == 4

        (tmp_path / "in").write_text(request_line('{"model": "seeded:4", "prompt": [1], "max_tokens": 25}'))
        assert end(start(gateway, "--stall-timeout", "1s"))[0] == 0
        holder.kill()
        assert end(start(gateway, "--stall-timeout", "1s", answers="again"))[0] == 4


def test_a_large_batch_stops_for_want_of_a_second_holder_only_if_it_must_be_verified(swarm, start, tmp_path):
    swarm.serve("0..8", "--step-ms 20")
    victim = swarm.serve("0..8")
    strict, lax = swarm.gateway("--verify --draft none"), swarm.gateway("--no-verify")
    victim.kill()
    write_requests(tmp_path, 200, 3, 30)
    code, _, stderr = end(start(strict, "--stall-timeout", "3s"))
    assert code == 4 and "one more holder" in stderr
    (tmp_path / "in").write_text((tmp_path / "in").read_text().replace('"prompt"', '"verify": true, "prompt"'))
    assert end(start(lax, "--stall-timeout", "1s"))[0] == 4
    (tmp_path / "in").write_text(request_line('{"verify": false, "prompt": [1], "max_tokens": 25}'))
    assert end(start(strict, "--stall-timeout", "1s"))[0] == 0


def test_a_batch_stops_when_its_gateway_hangs(swarm, start, tmp_path):
    swarm.serve("0..8", "--step-ms 100")
    gateway = swarm.gateway("--draft none")
    write_requests(tmp_path, 1, 3, 1000)
    batch = start(gateway, "--stall-timeout", "1s")
    until(lambda: gateway.metric("gateway_tokens_total"))
    gateway.child.send_signal(signal.SIGSTOP)
    code, _, stderr = end(batch)
    assert code == 1 and "the gateway does not answer" in stderr


FORGETFUL = """
import http.server, socket
class Handler(http.server.BaseHTTPRequestHandler):
    has_forgotten = False
    def handle(self):
        if self.rfile.peek(1).startswith(b"\\5"):
            for asked, answer in [(3, [5, 0]), (10, [5, 0, 0, 1, 0, 0, 0, 0, 0, 0])]:
                self.rfile.read(asked)
                self.wfile.write(bytes(answer))
        super().handle()
    def do_GET(self):
        self.wfile.write(b"HTTP/1.0 200 OK\\r\\nContent-Length: 2\\r\\n\\r\\n{}")
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        if Handler.has_forgotten:
            return self.do_GET()
        Handler.has_forgotten, TCP_REPAIR = True, 19
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        self.connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        socket.close(self.connection.detach())
server = http.server.HTTPServer(("127.0.0.1", 8080), Handler)
print(flush=True)
server.serve_forever()
"""


BY_SOCKS = "no_proxy= http_proxy=socks5://{}127.0.0.1:8080 RELAY_GATEWAY=http://192.0.2.1"


@pytest.mark.parametrize("variables", ["", BY_SOCKS.format(""), BY_SOCKS.format("user:@")], ids=["direct", "socks", "empty-password"])
def test_a_batch_asks_again_when_the_gateway_s_machine_has_forgotten_its_connection(tmp_path, request, variables):
    """A socket that is closed while under repair sends nothing, like one that loses its power."""
    if reason := internet.why_not():
        pytest.skip(f"no network namespaces: {reason}")
    machine = internet.Machine(["unshare", "--map-root-user", "--net"])
    request.addfinalizer(machine.keeper.kill)
    forgetful = subprocess.Popen([*machine.prefix, shutil.which("python3"), "-c", FORGETFUL], stdout=subprocess.PIPE)
    request.addfinalizer(forgetful.kill)
    forgetful.stdout.readline()
    write_requests(tmp_path, 1, 1, 1)
    machine.run("env", *variables.split(), RELAY, "batch", tmp_path / "in", tmp_path / "out")
    assert read_batch(tmp_path / "out") == {"0": {}}


def test_no_proxy_sees_a_request_to_this_machine_or_one_of_another_scheme(gateway, server, start, tmp_path, monkeypatch):
    write_requests(tmp_path, 1, 1, 1)
    for name in ["no_proxy", "NO_PROXY"]:
        monkeypatch.delitem(ENVIRONMENT, name, raising=False)
        monkeypatch.delenv(name, raising=False)
    for name, proxy in {"http_proxy": server.url, "HTTPS_PROXY": "http://127.0.0.1:1"}.items():
        monkeypatch.setitem(ENVIRONMENT, name, proxy)
        monkeypatch.setenv(name, proxy)
    assert end(start(gateway))[0] == 0 and Client(gateway.url, "secret").model["blocks"] == 8 and server.seen == []

    server.url = "http://gateway.invalid"
    assert end(start(server))[0] == 0 and server.seen == ["http://gateway.invalid/v1/models"]


@pytest.mark.parametrize("name", ["box", "box.home.test"])
def test_no_proxy_sees_a_request_to_this_machine_s_own_name(server, tmp_path, name):
    if reason := internet.why_not():
        pytest.skip(f"no namespaces: {reason}")
    write_requests(tmp_path, 1, 1, 1)
    server.permits.release()
    (tmp_path / "hosts").write_text("127.0.0.1 box.home.test box\n")
    script = f'hostname box && mount --bind hosts /etc/hosts && exec "$0" batch in out --gateway http://{name}:{server.server_port}'
    command = ["unshare", "--map-root-user", "--mount", "--uts", "sh", "-c", script, RELAY]
    subprocess.run(command, cwd=tmp_path, env={**ENVIRONMENT, "http_proxy": server.url}, check=True)
    assert server.seen[0] == "/v1/models"


def test_a_key_may_have_a_line_s_end_after_it(swarm, start, tmp_path):
    swarm.serve("0..8")
    write_requests(tmp_path, 1, 1, 1)
    assert end(start(swarm.gateway("--api-key secret"), "--api-key", "secret\r"))[0] == 0


FAILING_SYNC = """
#include <errno.h>
#include <unistd.h>
int fdatasync(int file) { return lseek(file, 0, SEEK_CUR) > 0 ? (errno = EIO, -1) : 0; }
"""


def test_answers_whose_sync_has_failed_are_not_left_for_the_next_batch(gateway, start, tmp_path, monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "sync.so"], input=FAILING_SYNC, text=True, check=True)
    monkeypatch.setitem(ENVIRONMENT, "LD_PRELOAD", str(tmp_path / "sync.so"))
    write_requests(tmp_path, 2, 1, 1)
    assert end(start(gateway))[0] == 1 and (tmp_path / "out").read_bytes() == b""


def test_two_short_outages_of_one_request_are_not_taken_for_a_long_one(server, start, tmp_path, monkeypatch):
    write_requests(tmp_path, 1, 1, 1)
    broken_after_s = [6, 0]

    def post(handler):
        handler.rfile.read(int(handler.headers["Content-Length"]))
        return threading.Event().wait(broken_after_s.pop()) if broken_after_s else handler.do_GET()

    monkeypatch.setattr(Handler, "do_POST", post)
    assert end(start(server, "--stall-timeout", "5s"))[0] == 0 and not broken_after_s


def test_a_bad_line_that_fails_after_its_status_is_run_once_and_is_called_bad(server, start, tmp_path, monkeypatch):
    def fail_late(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        server.seen.append(self.path)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'  {"error": {"code": "schema_not_followed", "message": "it breaks its schema"}}')

    monkeypatch.setattr(Handler, "do_POST", fail_late)
    write_requests(tmp_path, 1, 1, 1)
    assert (end(start(server))[0], server.seen.count("/v1/completions")) == (2, 1)
