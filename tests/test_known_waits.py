"""Faults after which answers wait or slow down although the swarm has holders and room. All are simulated."""

from dataclasses import replace

import pytest
from simulated import PROMISED_WAIT_MS, PUBLIC, VERIFIED, World, clients, event, load, longest_wait, peers, peers_of


class Waited(Exception):
    pass


class Returned(Exception):
    pass


class NamedTheDead(Exception):
    pass


def resumes_in_time(*worlds):
    for world in worlds:
        for run in world.runs():
            if run.count("long_wait"):
                raise Waited(f"{run.count('long_wait')} waits of over 10 s, on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=Waited, reason="journal/bugs/verifying-a-herd-loses-two-of-three-replicas.md")
def test_verified_answers_resume_in_time_when_two_fast_peers_vanish_beside_many_slower_ones():
    desktop = {"count": 5, "step_ms": 4, "position_ms": 0.05, "up_mbit": 25, "down_mbit": 500}
    holders = [
        peers("front", [0, 4], 4, step_ms=30, position_ms=0.12, cache_positions=131_072, up_mbit=500),
        peers("rig", [4, 16], 2, step_ms=2.8, position_ms=0.03, cache_positions=131_072, up_mbit=125),
        peers("middle", [4, 10], **desktop),
        peers("back", [10, 16], **desktop),
    ]
    world = World(16, holders, load(30, prompt=500, output=1000), 120, warmup_s=75, events=[event(90, "vanish", "rig")], expect=VERIFIED)
    resumes_in_time(replace(world, clients=[clients(60, up_mbit=50, down_mbit=300)], rtt_ms=[[80]], position_bytes=16_384))


@pytest.mark.xfail(strict=True, raises=Waited, reason="journal/bugs/verifying-tokens-wait-for-a-cold-witness.md")
def test_answers_resume_in_time_when_two_of_four_holders_crash():
    layout = {"lost": (2, 2), "warm": (1, 3), "cold": (1, 6)}
    holders = [peers(name, [0, 6], count, step_ms=ms, position_ms=0.4) for name, (count, ms) in layout.items()]
    answers = load(4, prompt=2000, output=20_000)
    resumes_in_time(World(6, holders, answers, 125, warmup_s=45, events=[event(90, "crash", "lost")], expect=PUBLIC))


@pytest.mark.xfail(strict=True, raises=Waited, reason="journal/bugs/verifying-tokens-wait-for-a-cold-witness.md")
def test_answers_resume_in_time_when_one_of_two_holders_is_back_or_replaced_at_once():
    layout = {"lost": ([0, 6], 1), "warm": ([0, 6], 1), "back": ([6, 12], 2)}
    holders = [peers(name, span, count, position_ms=0.4) for name, (span, count) in layout.items()]
    world = World(12, holders, load(4, prompt=2000, output=20_000), 95, warmup_s=60, expect=PUBLIC)
    restart = [event(60, "restart", "lost", for_s=0.1, wipe=False)]
    replacement = [{"at_s": 57, "do": "join", "class": "warm", "count": 1, "pin": [0, 6]}, event(60, "crash", "lost")]
    resumes_in_time(replace(world, events=restart), replace(world, events=replacement))


@pytest.mark.xfail(strict=True, raises=Waited, reason="journal/bugs/placement-peers-move-away-from-full-blocks.md")
def test_no_peer_moves_away_from_blocks_whose_other_holders_lack_room_for_its_answers():
    alike = {"step_ms": 50, "position_ms": 0.05, "load_s": 0.2, "up_mbit": 500}
    holders = [
        peers("free", 4, 16, cache_positions=4096, **alike),
        peers("large", [4, 8], 2, cache_positions=49_152, **alike),
        peers("small", [4, 8], 18, cache_positions=2048, **alike),
    ]
    crash = {"at_s": 40, "do": "crash", "who": {"class": "large", "spare": 1}}
    world = World(8, holders, load(80, prompt=300, output=175), 80, warmup_s=20, events=[crash], expect=VERIFIED)
    resumes_in_time(replace(world, clients=[clients(40, up_mbit=100, down_mbit=300)], rtt_ms=[[20]], position_bytes=4096))


@pytest.mark.xfail(strict=True, raises=Waited, reason="journal/bugs/admission-an-answer-outgrows-the-holders-that-are-left.md")
def test_an_answer_that_no_holder_that_is_left_can_cache_goes_on_or_ends_in_time():
    holders = [peers("large", [0, 4], step_ms=2, cache_positions=8192), peers("small", [0, 4], cache_positions=600)]
    for run in World(4, holders, load(1, prompt=1000, output=5000), 60, events=[event(5, "crash", "large")]).runs():
        if (wait := max(map(longest_wait, run.sessions))) > 3 * PROMISED_WAIT_MS:
            raise Waited(f"{wait} ms, on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=Returned, reason="journal/bugs/migration-sessions-go-back-to-a-straggler.md")
def test_sessions_stay_away_from_a_peer_that_is_stopped_for_most_of_each_second():
    holders = [peers("throttled", [0, 12], step_ms=1.9), peers("sound", [0, 12], step_ms=2)]
    stops = [event(at_s, "freeze", "throttled", for_s=0.9) for at_s in range(5, 55)]
    for run in World(12, holders, load(4, prompt=100, output=20_000), 55, events=stops).runs():
        for session in run.sessions:
            returns = [route for route in session["routes"] if route["ms"] > 6000 and peers_of(route["chain"]) & run.named("throttled")]
            if len(returns) > 3:
                raise Returned(f"{len(returns)} times, on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=NamedTheDead, reason="journal/bugs/notices-a-dead-peer-is-named-as-a-witness.md")
def test_a_route_that_does_without_a_dead_peer_has_no_witness_on_it():
    holders = [peers("lost", [0, 8], step_ms=8), peers("back", [8, 12], step_ms=8), peers("wide", [4, 12], step_ms=4)]
    events = [{"at_s": 3, "do": "join", "class": "wide", "count": 1, "pin": [0, 6]}, event(12, "crash", "lost")]
    for run in World(12, holders, load(1, prompt=200, output=20_000), 30, events=events, expect=PUBLIC).runs():
        session, lost = run.sessions[0], run.named("lost")
        on_it = {route["ms"] for route in session["routes"] if peers_of(route["chain"]) & lost}
        for shown in session["witnesses"]:
            if shown["ms"] > 14_000 and shown["ms"] not in on_it and peers_of(shown["chain"]) & lost:
                raise NamedTheDead(f"{shown}, on seed {run.seed}")
