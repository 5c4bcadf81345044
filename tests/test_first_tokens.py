"""A first token comes in time or is refused, and a refusal costs its conversation nothing. All are simulated."""

from dataclasses import replace

from simulated import VERIFIED, World, clients, event, load, peers


def test_a_short_prompt_that_is_left_with_slow_peers_has_a_token_or_a_refusal_in_time():
    layout = {"fast": (50, 0.5), "slow": (100, 25)}
    holders = [peers(name, [0, 2], 2, step_ms=step, position_ms=row, cache_positions=2048) for name, (step, row) in layout.items()]
    two_prompts = [{"at_s": at_s, "do": "surge", "sessions": 1, "for_s": 1} for at_s in [1, 10]]
    for run in World(2, holders, load(0, prompt=1000, output=700), 80, events=two_prompts, expect=VERIFIED).runs():
        assert not run.count("late_answer"), run.seed
        assert run.refused and not any(session["routes"] for session in run.refused), f"a prefill was begun in vain on seed {run.seed}"


def test_a_follow_up_that_was_refused_after_it_had_begun_keeps_its_conversation_s_kv_cache():
    conversation = load(1, prompt=1000, output=2, turns={"count": [6, 6], "think_s": [1, 1]})
    calm = World(2, [peers("slow", [0, 1], position_ms=1), peers("paused", [1, 2])], conversation, 65)
    for run in calm.runs():
        last = next(session for session in run.sessions if session["turn"] == 5)
        pause = event(last["asked_ms"] / 1000 + 0.5, "freeze", "paused", for_s=29)
        sessions = replace(calm, events=[pause]).run(run.seed).sessions
        tries = [session for session in sessions if (session["conversation"], session["turn"]) == (last["conversation"], 5)]
        assert tries[0]["end"] == "refused" and tries[-1]["tokens"], run.seed
        # From nothing it takes six times the work that it takes with the five turns before it.
        assert tries[-1]["spent"]["compute_ms"] <= 3 * last["spent"]["compute_ms"], run.seed


def test_a_crowd_of_prompts_is_served_in_time_or_refused_before_it_is_begun():
    stages = [peers(f"stage{index}", [index, index + 1], 3, step_ms=10, position_ms=3) for index in range(4)]
    crowd = World(4, stages, load(40, prompt=1500, output=10), 150, warmup_s=30, clients=[clients(200)], expect=VERIFIED)
    for run in map(crowd.run, range(1, 4)):
        served = [session for session in run.sessions if session["tokens"]]
        in_vain = [session for session in run.refused if session["routes"]]
        assert not run.count("late_answer") and len(in_vain) <= 4, run.seed
        # Newcomers that keep parts of chains see each other's promises as queues, and about 30 are served.
        assert len(served) >= 33, run.seed
