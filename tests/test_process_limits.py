"""A node lives within the limits that its system sets on memory and on open files."""

import subprocess
import sys

import internet
import pytest
from harness import ENVIRONMENT, RELAY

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
