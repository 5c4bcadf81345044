"""Weights that the swarm counts on are on a disk."""

import ctypes
import mmap
import os
import shutil
import subprocess

import pytest
from harness import ENVIRONMENT, PATIENCE, Process, run, until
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


FAILING_SYNC = """
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int fsync(int file) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    int result = fdatasync(file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/block-") ? (errno = EIO, -1) : result;
}
"""


def is_in_page_cache(path):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_COPY) as page:
        state = ctypes.c_ubyte()
        assert ctypes.CDLL(None).mincore(ctypes.byref(ctypes.c_char.from_buffer(page)), ctypes.c_size_t(1), ctypes.byref(state)) == 0
        return bool(state.value & 1)


def test_weights_whose_sync_has_failed_are_neither_served_nor_left_in_the_page_cache(world, monkeypatch):
    library, disk = world.folder / "sync.so", world.folder / "failing"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=FAILING_SYNC, text=True, check=True)
    with open(library) as control:
        os.fsync(control)
        os.posix_fadvise(control.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    # A file system in memory has nothing but its pages.
    keeps_pages = is_in_page_cache(library)
    monkeypatch.setitem(ENVIRONMENT, "LD_PRELOAD", str(library))
    # The second run has nothing to fetch.
    for _ in range(2):
        peer = world.serve(disk, "--blocks 2..4")
        assert peer.child.wait(PATIENCE) == 1
        assert keeps_pages or [is_in_page_cache(part) for part in disk.glob("*/*")] == [False, False]


def test_a_holder_comes_back_with_its_blocks_after_the_model_s_file_is_deleted(world):
    disk = world.folder / "holder"
    holder = world.serve(disk, f"--blocks 0..8 --model {world.folder}/model")
    holder.until("serving")
    holder.kill()
    world.lose_the_file()
    assert parts(disk) == world.parts
    world.serve(disk, "--blocks 0..8").until("serving")
    assert world.answers()


def test_a_holder_with_no_room_for_copies_serves_from_the_file_and_leaves_the_room(world):
    disk = world.disk(3.5)
    holder = world.serve(disk, f"--blocks 0..8 --model {world.folder}/model")
    holder.until("serving")
    until(lambda: "keep the model's own files" in holder.stderr())
    assert world.answers() and parts(disk) == {}


def fill(disk):
    subprocess.run(["cp", "/dev/zero", disk / "filler"], capture_output=True, check=False)


def test_a_peer_with_a_full_disk_comes_back_to_its_blocks_though_it_could_now_hold_more(world):
    disk = world.disk(5)
    world.stock(disk, "2..5")
    fill(disk)
    assert world.serve(disk, "--span 5").until("serving")["blocks"] == [2, 5]


def test_a_peer_with_a_full_disk_takes_its_swarm_s_new_key(world):
    disk = world.disk(5)
    for key in [world.folder / "old", world.folder / "new"]:
        run("key", key)
        founder = world.swarm.keep(Process(f"serve --span 0 --model seeded:2 --swarm-key {key}"))
        peer = world.swarm.keep(Process(f"serve --join {founder.address} --swarm-key {key} --data {disk}/data"))
        peer.until("serving")
        peer.kill()
        fill(disk)


def test_a_holder_s_old_copies_make_room_for_its_new_ones(world):
    disk, model = world.disk(3.5), f"--model {world.folder}/model"
    world.serve(world.folder / "whole", "--blocks 0..8").until("serving")
    for blocks in ["2..4", "4..6"]:
        holder = world.serve(disk, f"--blocks {blocks} {model}")
        holder.until("serving")
        holder.kill()
    assert {"block-4", "block-5"} <= parts(disk).keys()


def empty_the_file(world):
    for file in (world.folder / "model").glob("*.safetensors"):
        file.write_bytes(b"")


def test_a_running_holder_gives_its_copies_once_its_file_is_overwritten(world):
    world.serve(world.folder / "holder", f"--blocks 0..8 --model {world.folder}/model").until("serving")
    empty_the_file(world)
    shutil.rmtree(world.folder / "whole")
    assert world.answers()
    world.stock(world.folder / "newcomer", "0..8")
    assert parts(world.folder / "newcomer") == world.parts


@pytest.mark.parametrize("has_data", [True, False])
def test_a_peer_whose_file_is_overwritten_fetches_the_blocks_that_it_moves_to(world, has_data):
    file, place = shutil.copytree(world.folder / "model", world.folder / "own"), "data" if has_data else "weights"
    back = world.serve(world.folder / "whole", "--blocks 4..8")
    back.until("serving")
    mover = world.swarm.keep(Process(f"serve --join {world.founder.address} --span 4 --model {file} --{place} {world.folder}/mover"))
    assert mover.until("serving")["blocks"] == [0, 4]
    assert bool(list(world.folder.glob("mover/**/block-*"))) == has_data
    world.serve(world.folder / "front", "--blocks 0..4").until("serving")
    weights = file / "model.safetensors"
    weights.write_bytes(bytes(weights.stat().st_size))

    back.child.terminate()
    assert mover.until("serving")["blocks"] == [4, 8]
    back.child.wait()
    assert world.answers() and not any(weights.read_bytes())


def test_a_founder_reads_a_file_that_comes_after_her_start(world):
    world.founder.kill()
    away = (world.folder / "model").rename(world.folder / "away")
    world.founder = world.swarm.keep(Process(f"serve --span 0 --data {world.folder}/first"))
    away.rename(world.folder / "model")
    world.stock(world.folder / "newcomer", "0..8")
    assert parts(world.folder / "newcomer") == world.parts
