"""The API on a calm swarm, through the stock `openai` package, held to `relay reference`."""

import json
import math
import time

import openai
import pytest
from harness import MODEL, Swarm, as_float32, proof, reference, request, run, scrape, text_of, until
from talker import END, START

PROMPT = "lanternfish"
SAMPLING = {"seed": 7, "temperature": 1.5, "top_p": 0.95}
HELLO = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "Hello"}]


def complete(gateway, **options):
    return gateway.openai.completions.create(**{"model": MODEL, "prompt": PROMPT, **SAMPLING, **options})


def chat(gateway, **options):
    return gateway.openai.chat.completions.create(
        **{"model": MODEL, "messages": HELLO, **SAMPLING, **options}
    )


def test_the_swarms_model_is_listed_and_no_other_is_served(gateway):
    assert [model.id for model in gateway.openai.models.list()] == [MODEL]
    assert gateway.openai.models.retrieve(MODEL).id == MODEL
    with pytest.raises(openai.NotFoundError) as refusal:
        complete(gateway, model="other")
    assert (refusal.value.code, refusal.value.param) == ("model_not_found", "model")


@pytest.mark.parametrize("prompt", [PROMPT, [PROMPT], list(PROMPT.encode()), [list(PROMPT.encode())]])
def test_a_completion_is_the_single_machine_run(gateway, prompt):
    expected = reference(PROMPT.encode(), 60, **SAMPLING)
    answer = complete(gateway, prompt=prompt, max_tokens=60)
    [choice] = answer.choices
    assert {"tokens": choice.token_ids, "digest": answer.digest} == expected
    assert (choice.text, choice.finish_reason, choice.logprobs) == (
        text_of(expected["tokens"]),
        "length",
        None,
    )
    usage = answer.usage
    assert (usage.prompt_tokens, usage.completion_tokens, usage.total_tokens) == (11, 60, 71)


def test_a_verified_completion_needs_two_holders_of_each_block(swarm):
    swarm.serve("0..8")
    gateway = swarm.gateway()
    with pytest.raises(openai.InternalServerError, match="one more holder") as refusal:
        complete(gateway, extra_body={"verify": True})
    assert refusal.value.code == "no_holder"

    swarm.serve("0..8")
    answer = complete(gateway, max_tokens=60, logprobs=1, extra_body={"verify": True})
    assert answer.digest == reference(PROMPT.encode(), 60, **SAMPLING)["digest"]


def test_a_request_without_a_seed_is_given_one_that_repeats_it(gateway):
    first, second = (gateway.openai.completions.create(model=MODEL, prompt=PROMPT) for _ in range(2))
    assert first.seed != second.seed
    assert (
        first.choices[0].token_ids == reference(PROMPT.encode(), 16, seed=first.seed, temperature=1)["tokens"]
    )


def test_a_stream_never_splits_a_character_and_ends_with_its_usage(gateway):
    text = text_of(reference(PROMPT.encode(), 400, **SAMPLING)["tokens"])
    assert any(c > "\x7f" and c != "\ufffd" for c in text), "some character must span tokens"
    *chunks, last = complete(gateway, max_tokens=400, stream=True, stream_options={"include_usage": True})
    assert "".join(chunk.choices[0].text for chunk in chunks) == text
    assert [chunk.choices[0].finish_reason for chunk in chunks] == [None] * 400 + ["length"]
    assert (last.choices, last.usage.completion_tokens) == ([], 400)


def test_no_part_of_a_stop_string_is_sent_and_a_near_miss_is_not_lost(gateway):
    tokens = reference(PROMPT.encode(), 400, **SAMPLING)["tokens"]
    first_ascii = lambda start, n: next(i for i in range(start, 400) if max(tokens[i : i + n]) < 128)
    near, at = first_ascii(0, 2), first_ascii(100, 3)
    stop = [text_of(tokens[near : near + 2]) + "never", text_of(tokens[at : at + 3])]

    chunks = list(complete(gateway, max_tokens=400, stop=stop, stream=True))
    assert "".join(chunk.choices[0].text for chunk in chunks) == text_of(tokens[:at])
    assert chunks[-1].choices[0].finish_reason == "stop"
    whole = complete(gateway, max_tokens=400, stop=stop[1])
    assert (whole.choices[0].text, whole.usage.completion_tokens) == (text_of(tokens[:at]), at + 3)
    assert whole.digest == reference(PROMPT.encode(), at + 3, **SAMPLING)["digest"]
    # The text ends while what may begin a stop is being held back.
    assert complete(gateway, max_tokens=near + 2, stop=stop).choices[0].text == text_of(tokens[: near + 2])


def test_a_checkpoints_end_token_is_a_stop(tmp_path):
    tokens = reference(PROMPT.encode(), 20, **SAMPLING)["tokens"]
    run("export", tmp_path, "--model", MODEL)
    config = tmp_path / "config.json"
    config.write_text(json.dumps({**json.loads(config.read_text()), "eos_token_id": tokens[-1]}))
    with Swarm(tmp_path) as swarm:
        gateway = swarm.up("--peers 1")
        [choice] = json.load(gateway.post(prompt=PROMPT, max_tokens=50, **SAMPLING))["choices"]
        assert (choice["token_ids"], choice["finish_reason"]) == (
            tokens[: tokens.index(tokens[-1]) + 1],
            "stop",
        )
        [choice] = json.load(gateway.post(prompt=PROMPT, max_tokens=50, ignore_eos=True, **SAMPLING))["choices"]
        expected = reference(PROMPT.encode(), 50, tmp_path, ignore_eos=True, **SAMPLING)
        assert (choice["token_ids"], choice["finish_reason"]) == (expected["tokens"], "length")
        assert len(expected["tokens"]) == 50

        [choice] = json.load(gateway.post(prompt=tokens * 2, max_tokens=0, echo=True, logprobs=0))["choices"]
        assert len(choice["logprobs"]["token_logprobs"]) == 40, "an end token must not end a scored prompt"


def test_echo_puts_the_prompt_first_and_stops_do_not_apply_to_it(gateway):
    plain = complete(gateway).choices[0].text
    assert complete(gateway, echo=True, stop="fish").choices[0].text == PROMPT + plain


def test_logprobs_change_no_token_and_agree_with_the_greedy_choice(gateway):
    answer = complete(gateway, max_tokens=30, logprobs=5)
    assert {"tokens": answer.choices[0].token_ids, "digest": answer.digest} == reference(
        PROMPT.encode(), 30, **SAMPLING
    )

    odds = complete(gateway, max_tokens=30, logprobs=5, temperature=0).choices[0].logprobs
    assert len(odds.tokens) == 30
    for token, logprob, top in zip(odds.tokens, odds.token_logprobs, odds.top_logprobs, strict=True):
        assert (len(top), max(top, key=top.get), top[token]) == (5, token, logprob)
        assert 5 / 256 < sum(map(math.exp, top.values())) < 1


@pytest.mark.parametrize("more", [0, 1, 5])
def test_an_echoed_prompt_scores_as_it_did_when_it_was_generated(gateway, more):
    generated = complete(gateway, prompt=[42], max_tokens=20 + more, logprobs=1).choices[0]
    echoed = complete(gateway, prompt=[42, *generated.token_ids[:20]], max_tokens=more, logprobs=1, echo=True)
    assert echoed.choices[0].logprobs.token_logprobs == [None, *generated.logprobs.token_logprobs]
    assert (echoed.choices[0].text, echoed.usage.completion_tokens) == ("*" + generated.text, more)
    expected = reference([42, *generated.token_ids[:20]], more, echo=True, logprobs=True, **SAMPLING)
    assert echoed.digest == expected["digest"]
    assert as_float32(echoed.choices[0].logprobs.token_logprobs[1:]) == as_float32(expected["logprobs"][1:])


def test_scoring_a_prompt_takes_a_few_batches_and_not_one_for_each_token(swarm):
    peer = swarm.serve("0..8")
    answer = complete(swarm.gateway(), prompt=list(range(200)), max_tokens=1, echo=True, logprobs=1)
    assert len(answer.choices[0].logprobs.token_logprobs) == 201
    assert scrape(peer.metrics)["relay_peer_batches_total"] < 50


@pytest.mark.parametrize(
    "rule",
    [
        {"presence_penalty": 2},
        {"frequency_penalty": -1},
        {"repetition_penalty": 3},
        {"logit_bias": {"65": 5, "66": -100}},
        {"min_p": 0.3},
        {"min_p": 0.3, "temperature_last": True},
        {"repetition_penalty": 3, "repetition_penalty_range": 8},
        {"top_k": 3},
    ],
    ids=str,
)
def test_each_sampling_field_changes_the_answer_as_it_does_on_one_machine(gateway, rule):
    expected = reference(PROMPT.encode(), 80, **SAMPLING, **rule)
    assert expected != reference(PROMPT.encode(), 80, **SAMPLING)
    # With logprobs it is the gateway that samples, and without them the last peer.
    for logprobs in [None, 1]:
        assert proof(complete(gateway, max_tokens=80, logprobs=logprobs, extra_body=rule).choices[0]) == expected


def test_several_prompts_each_get_n_choices_whose_seeds_count_up(gateway):
    prompts = ["one", "two", "three"]
    expected = [reference(prompt.encode(), 16, **{**SAMPLING, "seed": 7 + i}) for prompt in prompts for i in range(7)]
    answer = complete(gateway, prompt=prompts, n=7)
    assert [(choice.index, proof(choice)) for choice in answer.choices] == list(enumerate(expected))
    assert (answer.usage.prompt_tokens, answer.usage.completion_tokens) == (11, 21 * 16)

    streamed = [[] for _ in expected]
    for chunk in complete(gateway, prompt=prompts, n=7, stream=True):
        streamed[chunk.choices[0].index] += chunk.choices[0].token_ids
    assert streamed == [choice["tokens"] for choice in expected]


def test_a_batch_is_not_refused_because_of_its_own_sessions(swarm):
    swarm.serve("0..8", "--cache-positions 1000")
    answer = chat(swarm.gateway(), n=3, max_tokens=600)
    assert [choice.digest for choice in answer.choices] == [
        reference(HELLO, 600, **{**SAMPLING, "seed": 7 + i})["digest"] for i in range(3)
    ]


def test_a_field_that_changes_nothing_is_accepted_and_an_unknown_one_is_named(gateway):
    response = gateway.post(prompt=PROMPT, best_of=1, typical_p=1.0, mirostat=0, tools=[], user="me", colour="red")
    assert (response.status, response.headers["ignored-fields"]) == (200, "user, colour")


def test_tokens_go_both_ways_in_the_shapes_of_vllm_and_llama_cpp(talker):
    post = lambda path, **body: json.load(request(f"{talker.url}/{path}", "POST", body))
    tokens = [*"né".encode(), END]
    assert post("tokenize", prompt="né<|end|>") == {"tokens": [START, *tokens], "count": 5, "max_model_len": 32768}
    assert post("tokenize", content="né<|end|>")["tokens"] == tokens
    assert post("tokenize", messages=HELLO)["tokens"] == reference(HELLO, 0, talker.folder)["prompt"]
    assert post("detokenize", tokens=tokens) == {"prompt": "né<|end|>", "content": "né<|end|>"}
    assert post("detokenize", tokens=[256])["error"]["param"] == "tokens"
    assert json.load(request(f"{talker.url}/tokenizer_info"))["eos_token"] == "<|end|>"


def test_a_chat_continues_its_template_streamed_or_not(gateway):
    expected = reference(b"system: Be brief.\nuser: Hello\nassistant:", 40, **SAMPLING)
    [choice] = chat(gateway, max_completion_tokens=40).choices
    assert (choice.message.role, choice.message.content) == ("assistant", text_of(expected["tokens"]))

    in_parts = [HELLO[0], {"role": "user", "content": [{"type": "text", "text": "Hello"}]}]
    options = {"messages": in_parts, "max_tokens": 40, "logprobs": True, "top_logprobs": 2}
    choices = [chunk.choices[0] for chunk in chat(gateway, stream=True, **options)]
    assert (choices[0].delta.role, choices[-1].finish_reason) == ("assistant", "length")
    assert "".join(choice.delta.content for choice in choices) == text_of(expected["tokens"])
    odds = [entry for choice in choices for entry in choice.logprobs.content]
    assert [(entry.bytes, len(entry.top_logprobs)) for entry in odds] == [
        ([id], 2) for id in expected["tokens"]
    ]


@pytest.mark.parametrize(
    "path, field, value",
    [
        ("completions", "prompt", None),
        ("completions", "prompt", ""),
        ("completions", "prompt", [256]),
        ("completions", "prompt", ["one", ""]),
        pytest.param("completions", "prompt", "x" * 40_000, id="long prompt"),
        ("completions", "max_tokens", 0),
        ("completions", "max_tokens", -1),
        ("completions", "max_tokens", 40_000),
        ("completions", "temperature", -0.1),
        ("completions", "temperature", "warm"),
        ("completions", "top_p", 1.1),
        ("completions", "seed", 0.5),
        ("completions", "stop", [""]),
        ("completions", "logprobs", 21),
        ("completions", "stream", "yes"),
        ("completions", "n", 0),
        ("completions", "frequency_penalty", 2.5),
        ("completions", "repetition_penalty", 0),
        ("completions", "logit_bias", {"256": 1}),
        ("completions", "logit_bias", {"a": 1}),
        ("completions", "min_p", 2),
        ("completions", "best_of", 2),
        ("completions", "typical_p", 0.5),
        ("completions", "min_tokens", 5),
        ("completions", "tools", [{"name": "f"}]),
        ("responses", "previous_response_id", "resp_1"),
        ("responses", "n", 2),
        ("responses", "tools", [{"type": "web_search"}]),
        ("embeddings", "input", []),
        ("embeddings", "dimensions", 3),
        ("hidden_states", "block", 8),
        ("chat/completions", "echo", True),
        ("chat/completions", "tool_choice", "required"),
        ("chat/completions", "response_format", {"type": "yaml"}),
        ("chat/completions", "messages", []),
        ("chat/completions", "messages", [{"role": "user", "content": [{"type": "image_url"}]}]),
        ("chat/completions", "max_completion_tokens", 0),
        ("chat/completions", "top_logprobs", 2),
        ("chat/completions", "tools", [{"type": "function"}]),
    ],
)
def test_a_bad_request_names_its_field(gateway, path, field, value):
    response = gateway.post(
        path, **{"prompt": PROMPT, "messages": HELLO, "input": PROMPT, "presence_penalty": 0.0, field: value}
    )
    error = json.load(response)["error"]
    assert (response.status, error["type"], error["param"]) == (400, "invalid_request_error", field)
    assert f"`{field}`" in error["message"]


@pytest.mark.parametrize(
    "method, path, status", [("POST", "completions", 400), ("PUT", "models", 405), ("GET", "x", 404)]
)
def test_other_mistakes_come_in_the_envelope_too(gateway, method, path, status):
    response = request(f"{gateway.url}/v1/{path}", method, "{")
    assert (response.status, set(json.load(response)["error"])) == (
        status,
        {"message", "type", "param", "code"},
    )


@pytest.mark.parametrize("header", [{"Origin": "http://example.com"}, {"Host": "example.com"}])
def test_another_site_cannot_use_a_visitors_gateway(gateway, header):
    assert request(f"{gateway.url}/v1/completions", "POST", {"prompt": PROMPT}, header).status == 403


def test_an_api_key_guards_all_but_the_empty_page(swarm):
    swarm.serve("0..8")
    gateway = swarm.gateway("--api-key sesame")
    with pytest.raises(openai.AuthenticationError):
        complete(gateway)
    assert [request(gateway.url + path).status for path in ["/swarm", "/metrics", "/"]] == [401, 401, 200]
    gateway.openai.api_key = "sesame"
    assert complete(gateway).usage.completion_tokens == 16


def test_other_sites_and_names_are_let_in_only_as_the_options_say(swarm):
    swarm.serve("0..8")
    gateway = swarm.gateway("--cors-origin https://chat.example --allow-host swarm.example --model-alias gpt-4o")
    url, site = f"{gateway.url}/v1/completions", {"Origin": "https://chat.example"}
    asks = {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "authorization"}
    preflight = request(url, "OPTIONS", headers={**site, **asks}).headers
    assert preflight["access-control-allow-origin"] == "https://chat.example"
    assert preflight["access-control-allow-headers"] == "authorization"

    def ask(headers, model="gpt-4o"):
        response = request(url, "POST", {"prompt": PROMPT, "model": model}, headers)
        return response.status, response.headers["access-control-allow-origin"]

    assert ask(site) == (200, "https://chat.example")
    assert ask(site, "other") == (404, "https://chat.example")
    assert ask({"Origin": "https://other.example"}) == (403, None)
    assert [ask({"Host": name})[0] for name in ["swarm.example:80", "other.example"]] == [200, 403]
    assert request(f"{gateway.url}/swarm", headers=site).status == 403, "the dashboard's buttons stay closed"


def test_health_needs_no_key_and_follows_the_swarm(swarm):
    swarm.serve("0..4")
    health = f"{swarm.gateway('--api-key sesame').url}/health"
    assert request(health).status == 503
    swarm.serve("4..8")
    until(lambda: request(health).status == 200)


def test_health_is_true_the_first_time_after_nobody_has_looked_for_a_while(swarm):
    swarm.serve("0..4")
    health = f"{swarm.gateway().url}/health"
    swarm.serve("4..8")
    # Any look would start a survey, so there is no condition to wait on.
    time.sleep(4)
    assert request(health).status == 200


def test_usage_reports_the_reused_kv_cache_and_keys_never_share_it(swarm):
    swarm.serve("0..8")
    gateway = swarm.gateway("--api-key one --api-key two")
    story = [{"role": "user", "content": "Lanternfish rise at night. " * 20}]

    def cached(key, messages):
        gateway.openai.api_key = key
        answer = chat(gateway, messages=messages, max_tokens=5)
        assert answer.digest == reference(messages, 5, **SAMPLING)["digest"]
        return answer.usage.prompt_tokens_details.cached_tokens

    assert cached("one", story) == 0
    assert 400 < cached("one", story + HELLO) < 560
    assert cached("two", story + HELLO) == 0

    gateway.anthropic.api_key = "one"
    usage = gateway.anthropic.messages.create(model=MODEL, messages=story, max_tokens=1).usage
    assert usage.cache_read_input_tokens > 400 > usage.input_tokens
    response = gateway.openai.responses.create(model=MODEL, input=story, max_output_tokens=1)
    assert response.usage.input_tokens_details.cached_tokens > 400


def test_a_chat_with_no_limit_runs_until_its_model_stops_or_the_swarms_cache_is_full(talker_folder):
    with Swarm(talker_folder) as swarm:
        swarm.serve("0..8", "--cache-positions 1500")
        gateway = swarm.gateway()
        assert chat(gateway, model="talker").choices[0].finish_reason == "stop"
        endless = chat(gateway, model="talker", logit_bias={str(END): -100})
        assert endless.choices[0].finish_reason == "length" and endless.usage.completion_tokens > 1024
