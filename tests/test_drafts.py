"""Drafts change only time: with a drafter that always hits, one that seldom does, and lookup."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import ollama
import pytest
from harness import MODEL, Swarm, as_float32, proof, reference, request, run, text_of, until

# Eight blocks at 4 ms each: a trip takes several times as long as a guess.
SLOW = "--step-ms 4"
# For answers that a kill lands in: every row takes 4 ms, and twelve sessions share the peers.
TOKENS, SLOW_ROWS = 150, f"{SLOW} --position-ms 0.5"
# Few letters, so that the answer repeats itself and lookup has something to find.
FEW = {"ignore_eos": True, "logit_bias": {str(letter): 100 for letter in b"fish"}}


@pytest.fixture(scope="module")
def slow_swarm():
    with Swarm() as swarm:
        swarm.serve("0..4", SLOW)
        swarm.serve("4..8", SLOW)
        yield swarm


def generate(swarm, *flags):
    return run("generate", "--join", swarm.join, "--ids", "1,2,3", "--temperature", "0.8", "--max-tokens", "40", *flags)


def test_generate_tells_of_its_trips_if_a_drafter_is_named(slow_swarm):
    expected = reference([1, 2, 3], 40, seed=0, temperature=0.8)
    *_, plain = map(json.loads, generate(slow_swarm, "--json").stdout.splitlines())
    assert plain == {"event": "done", "digest": expected["digest"]}
    *_, done = map(json.loads, generate(slow_swarm, "--json", "--draft", MODEL).stdout.splitlines())
    assert (done["digest"], done["rows"]) == (expected["digest"], 40)
    assert done["trips"] < 40
    shown = generate(slow_swarm, "--draft", "lookup")
    assert list(map(int, shown.stdout.split())) == expected["tokens"]
    assert b" a trip, digest" in shown.stderr


def test_a_drafter_that_cannot_be_used_is_refused_by_name(slow_swarm, talker_folder):
    for draft, problem in [(talker_folder, "`talker` cannot draft for `seeded:8`"), ("lookpu", "or `lookup`, or `none`")]:
        with pytest.raises(subprocess.CalledProcessError) as refusal:
            generate(slow_swarm, "--draft", draft)
        assert problem in refusal.value.stderr.decode()
        assert refusal.value.returncode == 2


def test_under_up_every_api_has_drafts_and_the_references_answer_verified_or_not(swarm):
    up, messages = swarm.up(f"--peers 4 {SLOW} --draft {MODEL}"), [{"role": "user", "content": "Hi"}]
    expected = reference(messages, 30, seed=1, temperature=1)
    for verify in [False, True]:
        options = {"model": MODEL, "extra_body": {"seed": 1, "temperature": 1, "verify": verify}}
        trips = up.metric("gateway_trips_total")
        for answer in [
            up.openai.chat.completions.create(messages=messages, max_tokens=30, **options).choices[0],
            up.openai.responses.create(input=messages, max_output_tokens=30, **options),
            up.anthropic.messages.create(messages=messages, max_tokens=30, **options),
        ]:
            assert proof(answer).items() <= expected.items()
        assert 0 < up.metric("gateway_trips_total") - trips < 90
    said = ollama.Client(up.url).chat(MODEL, messages, options={"seed": 1, "temperature": 1, "num_predict": 30})
    assert said.message.content == text_of(expected["tokens"])


def test_every_drafter_gives_the_references_answers_while_a_peer_is_killed(talker_folder, tmp_path):
    run("export", other := tmp_path / "other", "--model", "seeded:1")
    for name in ["tokenizer.json", "tokenizer_config.json"]:
        shutil.copy(talker_folder / name, other)
    schema = {"type": "array", "items": {"enum": [1, 2]}, "minItems": 400}
    form = {"response_format": {"type": "json_schema", "json_schema": {"name": "it", "schema": schema}}}
    penalised = {**FEW, "frequency_penalty": 0.01, "top_k": 3}
    messages, kinds = [{"role": "user", "content": "Count."}], [FEW, penalised, form, {**FEW, "logprobs": True}]

    def chat(gateway, rules):
        options = {"model": "talker", "messages": messages, "max_tokens": TOKENS, "seed": 1, "temperature": 1}
        return gateway.openai.chat.completions.create(**options, extra_body=rules).choices[0]

    with Swarm(talker_folder) as swarm, ThreadPoolExecutor(12) as pool:
        swarm.serve("0..4", SLOW_ROWS)
        victim = swarm.serve("4..8", SLOW_ROWS)
        # The last has lookup, by default.
        gateways = [swarm.gateway(flags) for flags in [f"--draft {talker_folder}", f"--draft {other}", ""]]
        answers = [(rules, pool.submit(chat, gateway, rules)) for gateway in gateways for rules in kinds]
        until(lambda: all(gateway.metric("gateway_tokens_total") > 40 for gateway in gateways))
        victim.kill()
        swarm.serve("4..8", SLOW_ROWS)

        for rules, answer in answers:
            choice, expected = answer.result(), reference(messages, TOKENS, talker_folder, seed=1, temperature=1, **rules)
            assert proof(choice) == {"tokens": expected["tokens"], "digest": expected["digest"]}
            if "logprobs" in rules:
                assert as_float32([it.logprob for it in choice.logprobs.content]) == as_float32(expected["logprobs"])
        for gateway in gateways:
            trips, tokens, rows = (gateway.metric(f"gateway_{name}_total") for name in ["trips", "trip_tokens", "trip_rows"])
            assert gateway.metric("gateway_repairs_total") > 0, "it must have met the fault"
            assert trips < tokens == gateway.metric("gateway_tokens_total") <= rows
            assert json.load(request(f"{gateway.url}/swarm"))["activity"]["tokens_a_trip"] == pytest.approx(tokens / trips)
        # The model drafts for itself with the same rules, so none of its guesses is wrong.
        assert gateways[0].metric("gateway_trip_rows_total") == len(kinds) * TOKENS
