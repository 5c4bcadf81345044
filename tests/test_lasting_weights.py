"""Weights that the swarm counts on are on a disk."""

import shutil
import subprocess

import pytest
from harness import ENVIRONMENT, PATIENCE, Process, until
from test_small_disks import parts, world  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("removal", ["rm -r model", "mv model trash"])
def test_a_file_that_is_only_open_is_no_copy(world, removal):
    disk = world.disk(3.5)
    world.stock(disk, "2..4")
    subprocess.run(removal.split(), cwd=world.folder, check=True)
    peer = world.serve(disk, "--blocks 4..6")
    until(lambda: "no other node has shown that it has a copy" in peer.stderr() or "deleted" in peer.stderr())
    assert all(parts(disk).get(name) == world.parts[name] for name in ["block-2", "block-3"])
