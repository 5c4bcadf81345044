"""Verified sessions on peers of unequal spans, where one peer needs a replica for each piece of its blocks."""

import pytest
from simulated import PROMISED_WAIT_MS, PUBLIC, World, event, load, longest_wait, peers, peers_of


class Refused(Exception):
    pass


class Waited(Exception):
    pass


class LeftIdle(Exception):
    pass


def refuses_nobody(world):
    for run in world.runs():
        if run.refused:
            raise Refused(f"a prompt of {len(run.refused[0]['prompt'])} tokens, on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/verifying-an-answer-hangs-beside-a-holder-of-all-blocks.md")
def test_an_idle_swarm_serves_a_conversation_of_under_half_a_kv_cache():
    quarters = [peers(f"part{start}", [start, start + 2], step_ms=0.3, cache_positions=4096) for start in range(0, 8, 2)]
    conversation = load(1, prompt=150, output=40, turns={"count": [10, 10], "think_s": [1, 1]})
    refuses_nobody(World(8, [peers("whole", [0, 8], step_ms=4, cache_positions=4096), *quarters], conversation, 40, expect=PUBLIC))


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/verifying-an-answer-hangs-beside-a-holder-of-all-blocks.md")
def test_an_idle_swarm_with_scattered_second_holders_serves_a_prompt_of_under_half_a_kv_cache():
    holders = [peers(f"from{span[0]}", span, cache_positions=8192) for span in [[0, 12], [2, 4], [6, 8]]]
    refuses_nobody(World(12, holders, load(1, prompt=3500, output=20), 35, expect=PUBLIC))


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/verifying-an-answer-hangs-beside-a-holder-of-all-blocks.md")
def test_an_idle_swarm_sees_a_prompt_through_whose_route_passes_its_witness_twice():
    layout = {"whole": ([0, 6], 2), "front": ([0, 2], 6), "middle": ([2, 4], 0.3), "back": ([4, 6], 6)}
    holders = [peers(name, span, step_ms=ms, position_ms=0.4 * ms, cache_positions=2048) for name, (span, ms) in layout.items()]
    refuses_nobody(World(6, holders, load(1, prompt=1600, output=20), 35, expect=PUBLIC))


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/verifying-an-answer-hangs-beside-a-holder-of-all-blocks.md")
def test_a_large_witness_of_six_small_hops_takes_the_load_that_the_manual_gives_it():
    # The rules of docs/OPERATING.md allow eight such sessions.
    small = [peers(f"part{start}", [start, start + 2], step_ms=15, cache_positions=8192) for start in range(0, 12, 2)]
    holders = [peers("large", [0, 12], step_ms=40, cache_positions=8192), *small]
    refuses_nobody(World(12, holders, load(6, prompt=200, output=300), 60, warmup_s=30, expect=PUBLIC))


@pytest.mark.xfail(strict=True, raises=Waited, reason="journal/bugs/verifying-a-lost-witness-makes-a-sound-hop-replay.md")
def test_a_sound_hop_goes_on_when_the_witness_of_some_of_its_blocks_is_lost():
    layout = {"whole": ([0, 4], 1), "front": ([0, 1], 20), "back": ([1, 4], 20)}
    holders = [peers(name, span, step_ms=ms, position_ms=3) for name, (span, ms) in layout.items()]
    for run in World(4, holders, load(1, prompt=1800, output=20_000), 90, events=[event(50, "crash", "back")], expect=PUBLIC).runs():
        if (wait := longest_wait(run.sessions[0])) > PROMISED_WAIT_MS:
            raise Waited(f"{wait} ms, on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=LeftIdle, reason="journal/bugs/verifying-a-returning-holder-of-some-blocks-is-no-witness.md")
def test_a_second_holder_of_half_the_blocks_confirms_them_again_after_its_restart():
    holders = [peers("whole", [0, 4], step_ms=6), peers("half", [0, 2], step_ms=6)]
    restart = event(5, "restart", "half", for_s=7, wipe=False)
    for run in World(4, holders, load(1, prompt=20, output=20_000), 60, events=[restart], expect=PUBLIC).runs():
        for session in run.sessions:
            since_its_return = [shown for shown in session["routes"] + session["witnesses"] if shown["ms"] > 12_000]
            has_gone_on = session["asked_ms"] < 5000 and session["end"] == "cancelled"
            if has_gone_on and not any(peers_of(shown["chain"]) & run.named("half") for shown in since_its_return):
                raise LeftIdle(f"on seed {run.seed}")
