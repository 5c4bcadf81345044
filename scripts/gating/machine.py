"""What this machine has to spare, within the limits of any container that the gate runs in."""

import os
from pathlib import Path


def cores():
    limits = [len(os.sched_getaffinity(0))]
    if quota := _cgroup_limit("cpu.max"):
        limits.append(max(1, quota[0] // quota[1]))
    return min(limits)


def memory_mb():
    fields = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    limits = [int(fields["MemAvailable:"]) >> 10]
    if limit := _cgroup_limit("memory.max"):
        limits.append(limit[0] >> 20)
    return min(limits)


def _cgroup_limit(name):
    """The numbers in one of the container's files, or None if it sets no limit."""
    try:
        return [int(word) for word in Path("/sys/fs/cgroup", name).read_text().split()]
    except (OSError, ValueError):
        return None
