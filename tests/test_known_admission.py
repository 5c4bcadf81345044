"""Who is refused, held back or evicted although there is room. All are simulated."""

from dataclasses import replace

import pytest
from simulated import PROMISED_WAIT_MS, VERIFIED, World, clients, event, load, longest_wait, peers


class Refused(Exception):
    pass


class Late(Exception):
    pass


class Forgotten(Exception):
    pass


class Evicted(Exception):
    pass


def refuses_nobody(*worlds):
    for world in worlds:
        for run in world.runs():
            if run.refused:
                raise Refused(f"{len(run.refused)} requests, on seed {run.seed}")


def one_more_session(at_s):
    return {"at_s": at_s, "do": "surge", "sessions": 1, "for_s": 1}


def first_token_ms(session):
    return session["tokens"][0][2] - session["asked_ms"]


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/admission-busy-beside-idle-holders-further-away.md")
def test_nobody_is_refused_while_distant_holders_are_idle():
    holders = [
        peers("front", [0, 8], 3, step_ms=0.7),
        peers("near", [8, 9], 12, step_ms=1, cache_positions=512),
        peers("far", [8, 9], 3, step_ms=1, cache_positions=1 << 20, regions=[0, 1]),
        peers("back", [9, 16], 3, step_ms=0.7),
    ]
    world = World(16, holders, load(30, prompt=100, output=275), 45, warmup_s=15, clients=[clients(60)], rtt_ms=[[20, 250], [250, 20]])
    refuses_nobody(world)


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/bugs/admission-busy-with-room-after-a-loss.md")
def test_a_request_that_fits_is_served_while_a_holder_restarts():
    # Either holder has room for eight such sessions.
    holders = [peers(name, [0, 12], step_ms=20, cache_positions=8192) for name in ["restarted", "other"]]
    world = World(12, holders, load(5, prompt=500, output=500), 62, warmup_s=30, clients=[clients(2)])
    restart = event(40, "restart", "restarted", for_s=1, wipe=False)
    refuses_nobody(*(replace(world, events=[restart, one_more_session(at_s)]) for at_s in [42, 41, 43]))


@pytest.mark.xfail(strict=True, raises=Late, reason="journal/bugs/admission-a-full-swarm-makes-a-short-prompt-long.md")
def test_a_short_prompt_that_is_left_with_slow_peers_has_a_token_or_a_refusal_in_time():
    layout = {"fast": (50, 0.5), "slow": (100, 25)}
    holders = [peers(name, [0, 2], 2, step_ms=step, position_ms=row, cache_positions=2048) for name, (step, row) in layout.items()]
    two_prompts = [one_more_session(1), one_more_session(10)]
    for run in World(2, holders, load(0, prompt=1000, output=700), 80, events=two_prompts, expect=VERIFIED).runs():
        if run.count("late_answer"):
            raise Late(f"on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=Forgotten, reason="journal/bugs/admission-a-refusal-deletes-a-conversation-s-cache.md")
def test_a_follow_up_that_was_refused_after_it_had_begun_keeps_its_conversation_s_kv_cache():
    conversation = load(1, prompt=1000, output=2, turns={"count": [6, 6], "think_s": [1, 1]})
    calm = World(2, [peers("slow", [0, 1], position_ms=1), peers("paused", [1, 2])], conversation, 65)
    for run in calm.runs():
        last = next(session for session in run.sessions if session["turn"] == 5)
        pause = event(last["asked_ms"] / 1000 + 0.5, "freeze", "paused", for_s=29)
        sessions = replace(calm, events=[pause]).run(run.seed).sessions
        tries = [session for session in sessions if (session["conversation"], session["turn"]) == (last["conversation"], 5)]
        # From nothing it takes six times the work that it takes with the five turns before it.
        if tries[0]["end"] == "refused" and tries[-1]["tokens"] and tries[-1]["spent"]["compute_ms"] > 3 * last["spent"]["compute_ms"]:
            raise Forgotten(f"on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=Late, reason="journal/bugs/admission-three-crashes-pass-for-a-cut.md")
def test_nobody_is_held_back_a_minute_after_three_crashes_that_happen_to_cover_the_model():
    lost = {"first": [0, 2], "second": [2, 5], "third": [5, 8]}
    holders = [*(peers(name, span) for name, span in lost.items()), peers("front", [0, 4], 2), peers("back", [4, 8], 2)]
    crashes = [event(5 + 6 * index, "crash", name) for index, name in enumerate(lost)]
    for run in World(8, holders, load(1, prompt=30, output=20), 120, events=crashes).runs():
        waits = [first_token_ms(session) for session in run.sessions if session["tokens"] and session["asked_ms"] > 80_000]
        if min(waits) > 2000:
            raise Late(f"{min(waits)} ms at the least, on seed {run.seed}")


@pytest.mark.xfail(strict=True, raises=Evicted, reason="journal/bugs/admission-a-short-cut-costs-an-answer-its-room.md")
def test_an_answer_near_its_end_keeps_its_room_through_a_cut_of_twenty_seconds():
    users = [clients(), clients(name="cut off", regions=[0, 1])]
    holder = peers("holder", [0, 2], step_ms=5, cache_positions=4096)
    alone = World(2, [holder], load(0, prompt=20, output=3600), 120, events=[one_more_session(1)], clients=users, rtt_ms=[[10, 10]] * 2)
    for run in alone.runs():
        _, _, near_its_end_ms = run.sessions[0]["tokens"][3430]
        at_s = near_its_end_ms / 1000
        cut = {"at_s": at_s + 1.2, "do": "cut", "who": {"region": "region1"}, "for_s": 20, "one_way": False}
        sessions = replace(alone, events=[*alone.events, one_more_session(at_s), cut]).run(run.seed).sessions
        older = min(sessions, key=lambda session: session["asked_ms"])
        if (wait := longest_wait(older, since_ms=(at_s + 21.2) * 1000)) > PROMISED_WAIT_MS:
            raise Evicted(f"it waited {wait} ms after the cut, on seed {run.seed}")
