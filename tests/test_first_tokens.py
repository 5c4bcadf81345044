"""A first token comes in time or is refused, and a refusal costs its conversation nothing. All are simulated."""

from dataclasses import replace

from simulated import World, event, load, peers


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
