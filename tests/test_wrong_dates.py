"""A machine's date may be wrong at a start, and may be set at any moment. That costs nothing."""

import json
import os
import subprocess
import time

import pytest
from harness import ENVIRONMENT, MODEL, Process, run, until
from test_week import founder_at

DAY = 24 * 3600
SHIFTED_DATE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    char shift[32] = "";
    if (clock == CLOCK_REALTIME && readlink(SHIFT, shift, sizeof shift - 1) > 0) time->tv_sec += atol(shift);
    return result;
}
"""


class Date:
    """The date of the processes that it starts. Their other clocks stay true."""

    def __init__(self, folder):
        self.shift, self.library = folder / "shift", folder / "date.so"
        command = ["cc", "-shared", "-fPIC", f'-DSHIFT="{self.shift}"', "-xc", "-", "-o", self.library]
        subprocess.run(command, input=SHIFTED_DATE, text=True, check=True)

    def set(self, seconds_ahead):
        self.shift.with_suffix(".new").symlink_to(str(seconds_ahead))
        self.shift.with_suffix(".new").replace(self.shift)

    def start(self, args):
        with pytest.MonkeyPatch.context() as patch:
            patch.setitem(ENVIRONMENT, "LD_PRELOAD", str(self.library))
            return Process(args)


@pytest.fixture
def date(monkeypatch, tmp_path):
    monkeypatch.setitem(ENVIRONMENT, "XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setitem(ENVIRONMENT, "XDG_CACHE_HOME", str(tmp_path / "cache"))
    return Date(tmp_path)


def stop(peer):
    peer.child.terminate()
    assert peer.child.wait() == 0


def founded(swarm, tmp_path):
    """The founder's peer, and Ada's and Ben's invitations."""
    founder = swarm.keep(Process(f"serve --members --model {MODEL} --span 0 --listen 127.0.0.1:0 --data {tmp_path}/founder"))
    added = run("--json", "members", "add", "ada", "ben", "--data", tmp_path / "founder").stdout.splitlines()
    return founder, *(json.loads(line)["invitation"] for line in added)


def ask(invitation):
    run(*f"generate --join {invitation} --ids 1,2,3 --max-tokens 5 --draft none".split())


@pytest.mark.parametrize("days_ahead", [-2, 400])
def test_a_start_on_a_wrong_date_loses_nothing_of_what_members_have_used(swarm, date, tmp_path, days_ahead):
    _, ada, ben = founded(swarm, tmp_path)

    def used():
        report = json.loads(run("--json", "status", "--users", "--join", ben).stdout)
        return sum(line["used"]["block_positions"] for line in report["users"])

    for runs, days in enumerate([0, days_ahead, 0], 1):
        date.set(days * DAY)
        peer = swarm.keep(date.start(f"serve --join {ada} --blocks 0..8 --listen 127.0.0.1:0 --data {tmp_path}/ada"))
        peer.until("serving")
        date.set(0)
        ask(ben)
        until(lambda runs=runs: used() == runs * 7 * 8)
        stop(peer)


def test_a_step_of_the_date_does_not_stop_a_member_s_peer(swarm, date, tmp_path):
    founder, ada, ben = founded(swarm, tmp_path)
    swarm.keep(date.start(f"serve --join {ada} --blocks 0..8 --listen 127.0.0.1:0 --data {tmp_path}/ada")).until("serving")
    swarm.join = ben
    gateway = swarm.gateway()
    complete = lambda: gateway.openai.completions.create(model=MODEL, prompt=[1], max_tokens=5, temperature=0).choices[0].token_ids
    before = complete()
    stop(founder)
    date.set(45)
    assert complete() == before


@pytest.mark.parametrize("days_ahead", [(-30, 0), (0, 30)])
def test_no_date_ends_the_week_of_a_left_model(swarm, date, tmp_path, days_ahead):
    def serve(founder):
        peer = swarm.keep(date.start(f"serve --join {founder.address} --weights {tmp_path}/weights"))
        peer.until("serving")
        return peer

    for blocks in (8, 9):
        run("export", tmp_path / f"model{blocks}", "--model", f"seeded:{blocks}")
    first = founder_at(swarm, tmp_path / "model8")
    stop(serve(first))
    parts = list(tmp_path.glob("weights/*/*"))
    second = founder_at(swarm, tmp_path / "model9", first)
    for days in days_ahead:
        date.set(days * DAY)
        stop(serve(second))
        for file in tmp_path.glob("cache/relay/*/**/*"):
            os.utime(file, (0, time.time() + days * DAY))
    assert parts and all(part.exists() for part in parts)
