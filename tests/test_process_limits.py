"""A node lives within the limits that its system sets on memory and on open files."""

import http.client
import json
import resource
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, closing

import internet
import pytest
from harness import ENVIRONMENT, PATIENCE, RELAY, reference

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="cgroups and prlimit are Linux's")

# Each leaves 20 MB: the process's line in /proc/self/cgroup, and the files under /sys/fs/cgroup.
CGROUPS = {
    "service": ("0::/a.slice/b.service", {"a.slice/memory.max": "max", "a.slice/b.service/memory.max": 20_000_000}),
    "throttled": ("0::/a", {"a/memory.max": "max", "a/memory.high": 20_000_000}),
    "shared slice": (
        "0::/a/b",
        {"a/b/memory.max": 10**9, "a/memory.max": 10**9, "a/memory.stat": "anon 980000000\nfile 9000000"},
    ),
    "container": ("0::/", {"memory.max": 20_000_000}),
    "v1 service": ("4:memory:/a\n0::/a", {"memory/a/memory.limit_in_bytes": 20_000_000}),
    "v1 container": (
        "4:memory:/docker/a",
        {"memory/memory.limit_in_bytes": 30_000_000, "memory/memory.stat": "rss 1\ntotal_rss 10000000"},
    ),
}


@pytest.mark.parametrize("kind", CGROUPS)
def test_the_default_memory_is_half_of_what_the_cgroups_leave(tmp_path, kind):
    if reason := internet.why_not():
        pytest.skip(f"no namespaces: {reason}")
    membership, files = CGROUPS[kind]
    for name, text in {"own": membership, **files}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    script = 'mount --bind . /sys/fs/cgroup && mount --bind own /proc/$$/cgroup && exec "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", RELAY]
    command += ["--json", "serve", "--model", "seeded:8"]
    with subprocess.Popen(command, cwd=tmp_path, env=ENVIRONMENT, stdout=subprocess.PIPE, text=True) as peer:
        first = peer.stdout.readline()
        peer.kill()
    assert "the budget is 10.0 MB" in first


def gateway_with_few_files(swarm):
    swarm.serve("0..8")
    gateway = swarm.gateway()
    assert gateway.post(prompt=[1], max_tokens=1).status == 200
    resource.prlimit(gateway.child.pid, resource.RLIMIT_NOFILE, (256, 256))
    return gateway, ("127.0.0.1", int(gateway.url.rpartition(":")[2]))


def test_a_burst_beyond_the_open_files_is_answered_whole(swarm):
    gateway, address = gateway_with_few_files(swarm)
    tokens, body = reference([1], 2)["tokens"], json.dumps({"prompt": [1], "max_tokens": 2, "temperature": 0})
    with ExitStack() as stack:
        calls = [stack.enter_context(closing(http.client.HTTPConnection(*address, PATIENCE))) for _ in range(600)]
        gateway.child.send_signal(signal.SIGSTOP)
        for call in calls:
            call.connect()
        gateway.child.send_signal(signal.SIGCONT)
        for call in reversed(calls):
            call.request("POST", "/v1/completions", body, {"Connection": "close"})
        for call in calls:
            answer = json.load(response := call.getresponse())
            assert response.status == 503 or answer["choices"][0]["token_ids"] == tokens


def test_silent_callers_who_have_all_the_open_files_make_way(swarm):
    gateway, address = gateway_with_few_files(swarm)
    with ExitStack() as stack:
        for _ in range(400):
            stack.enter_context(socket.create_connection(address))
        assert gateway.openai.models.list(timeout=20).data
