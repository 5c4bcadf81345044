"""What is left of the trouble with verified sessions on peers of unequal spans."""

import pytest
from simulated import PROMISED_WAIT_MS, PUBLIC, World, clients, event, load, longest_wait, peers, peers_of


class Waited(Exception):
    pass


class LeftIdle(Exception):
    pass


class Refused(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Waited, reason="journal/bugs/verifying-two-losses-make-a-sound-hop-replay.md")
def test_a_sound_hop_goes_on_when_both_other_holders_of_some_of_its_blocks_are_lost():
    layout = {"whole": ([0, 4], 1, 1), "front": ([0, 1], 2, 20), "back": ([1, 4], 2, 20)}
    holders = [peers(name, span, count, step_ms=ms, position_ms=3) for name, (span, count, ms) in layout.items()]
    for run in World(4, holders, load(1, prompt=1800, output=20_000), 90, events=[event(50, "crash", "back")], expect=PUBLIC).runs():
        if (wait := longest_wait(run.sessions[0])) > PROMISED_WAIT_MS:
            raise Waited(f"{wait} ms, on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=LeftIdle, reason="journal/bugs/verifying-forgotten-rows-are-needed.md")
def test_a_second_holder_is_the_witness_again_although_its_inputs_have_been_forgotten():
    small = [peers(f"part{start}", [start, start + 2], step_ms=20, cache_positions=4096) for start in range(0, 12, 2)]
    holders = [peers("large", [0, 12], step_ms=3, cache_positions=4096), *small]
    faults = [event(4, "crash", "part4"), event(4, "restart", "part6", for_s=7, wipe=False)]
    thin = [clients(down_mbit=1)]
    world = World(12, holders, load(1, prompt=2800, output=1200), 30, events=faults, expect=PUBLIC, clients=thin, position_bytes=2048)
    for run in world.runs():
        for session in run.sessions:
            last = [shown[-1]["chain"] for shown in (session["routes"], session["witnesses"]) if shown]
            has_gone_on = session["asked_ms"] < 3000 and session["end"] == "cancelled"
            if has_gone_on and not any(peers_of(chain) & run.named("part6") for chain in last):
                raise LeftIdle(f"on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/admission-verified-sessions-fill-half-of-two-holders.md")
def test_two_holders_fill_their_kv_caches_with_verified_answers_which_all_outlive_a_loss():
    holders = [peers(name, [0, 4], step_ms=10, cache_positions=4096) for name in ["one", "other"]]
    world = World(4, holders, load(7, prompt=100, output=400), 30, warmup_s=7, events=[event(12, "crash", "one")], expect=PUBLIC)
    for run in world.runs():
        assert max(map(longest_wait, run.sessions)) <= PROMISED_WAIT_MS, f"on seed {run.seed}"
        if run.refused:
            raise Refused(f"on seed {run.seed}")
