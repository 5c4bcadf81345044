"""Peers that choose their own blocks, on disks with room for about one and a half spans. The model's file is gone."""

import random
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import Process, reference, run, until

BLOCKS = 8


class World:
    def __init__(self, swarm, folder, keepers):
        self.swarm, self.folder, self.keepers, self.disks = swarm, folder, keepers, []
        run("export", folder / "model", "--model", f"seeded:{BLOCKS}")
        self.digest = reference([1, 2], 4, model=folder / "model")["digest"]
        self.founder = swarm.keep(Process(f"serve --span 0 --data {folder}/first --model {folder}/model"))
        whole = self.serve(folder / "whole", f"--span {BLOCKS}")
        whole.until("serving")
        whole.child.terminate()
        whole.child.wait()
        self.parts = parts(folder / "whole")

    def disk(self, blocks):
        """A file system with room for so many blocks' weights."""
        size = int(blocks * len(self.parts["block-0"]))
        self.disks.append(small_disk(self.keepers, self.folder / f"disk-{len(self.disks)}", size))
        return self.disks[-1]

    def serve(self, disk, args):
        command = f"serve --join {self.founder.address} --data {self.folder}/{disk.name}-data --weights {disk} {args}"
        return self.swarm.keep(Process(command))

    def stock(self, disk, blocks):
        peer = self.serve(disk, f"--blocks {blocks}")
        peer.until("serving")
        peer.child.terminate()
        peer.child.wait()

    def lose_the_file(self):
        self.founder.kill()
        shutil.rmtree(self.folder / "model")
        self.founder = self.swarm.keep(Process(f"serve --span 0 --data {self.folder}/first"))

    def lost(self):
        return sorted(dict(self.parts.items() - {part for disk in self.disks for part in parts(disk).items()}))

    def answers(self):
        question = f"generate --json --join {self.founder.address} --weights {self.folder}/whole --ids 1,2 --max-tokens 4 --temperature 0"
        return self.digest in run(*question.split()).stdout.decode()


def small_disk(keepers, place, size):
    place.mkdir()
    script = f'mount -t tmpfs -o size={size} none "$0" && echo && exec cat'
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    keeper = subprocess.Popen(["unshare", "--map-root-user", "--mount", "sh", "-c", script, place], **pipes)
    keepers.enter_context(keeper)
    if not keeper.stdout.readline():
        pytest.skip(f"no mount namespaces: {keeper.stderr.read().decode()}")
    return Path(f"/proc/{keeper.pid}/root{place}")


def parts(disk):
    return {file.name: file.read_bytes() for file in disk.glob("*/*")}


@pytest.fixture
def world(swarm, tmp_path):
    with ExitStack() as keepers:
        yield World(swarm, tmp_path, keepers)


@pytest.mark.parametrize("seed", [1, 2])
def test_no_block_loses_its_last_copy_whichever_peers_restart(world, seed):
    rng = random.Random(seed)
    starts = [0, 2, 4, 6, rng.choice([0, 2, 4, 6])]
    for start in starts:
        world.stock(world.disk(3.5), f"{start}..{start + 2}")
    world.lose_the_file()
    peers = {disk: world.serve(disk, "--span 2") for disk in world.disks}
    assert [peer.until("serving")["blocks"][0] for peer in peers.values()] == starts
    for _ in range(2):
        struck = rng.sample(world.disks, rng.randint(1, 5))
        for disk in struck:
            peers[disk].kill()
        peers |= {disk: world.serve(disk, "--span 2") for disk in struck}
        for disk in struck:
            peers[disk].until("serving")
        assert world.answers() and world.lost() == []


def test_a_peer_deletes_no_more_than_it_must_and_the_embedding_too(world):
    ends = max(len(world.parts[name]) for name in ["embedding", "ends"]) / len(world.parts["block-0"])
    tight, roomy = world.disk(2 + 1.5 * ends), world.disk(7)
    for disk, spans in [(tight, ["0..2", "6..8"]), (roomy, ["0..4", "4..8"])]:
        for span in spans:
            world.stock(disk, span)
    assert sorted(parts(tight)) == ["block-6", "block-7", "ends"]
    assert sum(name.startswith("block") for name in parts(roomy)) == 6


def test_a_peer_that_is_given_other_blocks_keeps_a_last_copy_until_two_others_have_it(world):
    disk = world.disk(3.5)
    world.stock(disk, "2..4")
    world.serve(world.disk(3.5), "--blocks 4..6").until("serving")
    world.lose_the_file()
    peer = world.serve(disk, "--blocks 4..6")
    until(lambda: "no other node has shown that it has a copy" in peer.stderr())
    assert all(parts(disk)[name] == world.parts[name] for name in ["block-2", "block-3"])
    world.serve(world.disk(3.5), "--blocks 2..4").until("serving")
    peer.kill()
    peer = world.serve(disk, "--blocks 4..6")
    until(lambda: "no other node has shown that it has a copy" in peer.stderr())
    assert all(parts(disk)[name] == world.parts[name] for name in ["block-2", "block-3"])
    world.serve(world.disk(3.5), "--blocks 2..4").until("serving")
    assert peer.until("serving")["blocks"] == [4, 6]


def test_a_peer_that_finds_no_room_for_a_move_goes_back(world):
    disk = world.disk(6)
    world.stock(disk, "0..4")
    sharer = Process(f"serve --join {world.founder.address} --weights {disk} --blocks 0..4")
    world.swarm.keep(sharer).until("serving")
    peer = world.serve(disk, "--span 4")
    assert [peer.until(event)["blocks"] for event in ["serving", "loading", "serving"]] == [[0, 4], [4, 8], [0, 4]]
    assert "the disk has no room for blocks 4..8" in peer.stderr() and "deleted" not in peer.stderr()


def test_a_sole_holder_that_cannot_write_the_blocks_of_a_slide_serves_on(world):
    disk = world.folder / "broken"
    world.stock(disk, "2..6")
    (next(disk.iterdir()) / "block-6").mkdir()
    world.serve(world.folder / "sound", "--blocks 0..4").until("serving")
    peer = world.serve(disk, "--span 4")
    assert [peer.until("serving")["blocks"] for _ in range(3)] == [[2, 6], [4, 6], [2, 6]]
    world.serve(world.folder / "late", "--blocks 6..8").until("serving")
    assert world.answers() and "block-6" in peer.stderr()
