"""A public swarm verifies by default, through every interface. Each story has network namespaces of its own."""

import json
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from actor import write_actor
from harness import ENVIRONMENT, MODEL, PATIENCE, RELAY, reference, until
from world import Command, all_at_once, check, flow

ROOT = Path(__file__).parents[1]
POST = "import sys, urllib.request as web; print(web.urlopen(sys.argv[1], sys.stdin.buffer.read()).read().decode())"
GET = "import sys, urllib.request as web; print(web.urlopen(sys.argv[1]).read().decode())"
DASHBOARD = """
import sys
sys.path.insert(0, sys.argv[2])
from test_dashboard import CHROMIUM, expect, sync_playwright
with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=CHROMIUM).new_page()
    page.goto(sys.argv[1])
    for turns in (1, 2):
        page.locator("#ask [name=prompt]").fill("Hi")
        page.get_by_role("button", name="Send").click()
        expect(page.get_by_text("Blocks 4..8 were not verified", exact=True)).to_have_count(turns)
    page.reload()
    expect(page.get_by_text("Blocks 4..8 were not verified")).to_have_count(2)
"""
SAMPLING = {"seed": 7, "temperature": 1.0}


def found(world, flags="", model=MODEL):
    world.found(model, flags)
    return world.internet.server()


def hold(world, user, *spans, args=""):
    peers = [world.serve(world.internet.server(), f"--blocks {span} {args}") for span in spans]
    world.until_served(user, peers)
    return peers


def gateway_on(world, machine, flags=""):
    return world.start(machine, f"gateway --http 127.0.0.1:0 {flags}")


class Answer:
    """A streamed completion."""

    def __init__(self, gateway, prompt=(1, 2, 3), max_tokens=5, **fields):
        body = {"prompt": prompt, "max_tokens": max_tokens, **SAMPLING, **fields}
        body |= {"stream": True, "stream_options": {"include_usage": True}}
        url = gateway.latest("ready")["http"] + "/v1/completions"
        lines = gateway.machine.run(sys.executable, "-c", POST, url, input=json.dumps(body)).splitlines()
        self.notices = [json.loads(line[1:]) for line in lines if line.startswith(":")]
        *chunks, last = [json.loads(line[5:]) for line in lines if line.startswith("data: {")]
        self.tokens = [token for chunk in chunks for token in chunk["choices"][0]["token_ids"]]
        assert chunks, last
        self.unverified, self.error = chunks[-1].get("unverified_blocks"), last.get("error")
        assert self.error or "data: [DONE]" in lines, lines[-3:]
        self.cached = None if self.error else last["usage"]["prompt_tokens_details"]["cached_tokens"]
        self.expected = reference(prompt, max_tokens, chunks[-1]["model"], **SAMPLING)
        self.is_exact = not self.error and {"tokens": self.tokens, "digest": chunks[-1]["digest"]} == self.expected

    def events(self, name):
        return [notice for notice in self.notices if notice["event"] == name]

    def first_route(self):
        return [peer for peer, *_ in self.events("route")[0]["chain"]]


def start_liar(world, user, blocks):
    """The quickest holder of its blocks, which computes wrongly once it has passed its own test."""
    library = world.folder / "rounder.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, ROOT / "crates/relay/tests/swarm/rounder.c", "-lm"], check=True)
    environment = {**ENVIRONMENT, "LD_PRELOAD": str(library), "XDG_CACHE_HOME": str(world.folder)}
    liar = Command(world.internet.server(), f"serve --blocks {blocks} {world.flags}", environment)
    world.commands.append(liar)
    world.until_served(user, [liar])
    liar.child.send_signal(signal.SIGUSR1)
    return liar.latest("listening")["peer"]


def tokens_delivered(gateway):
    metrics = gateway.machine.run(sys.executable, "-c", GET, gateway.latest("ready")["http"] + "/metrics")
    return int(re.search(r"^relay_gateway_tokens_total (\d+)", metrics, re.MULTILINE)[1])


def a_liar_in_the_route_changes_an_answer_only_with_no_verify(world):
    # Wrong rounding seldom changes a token, even in so many blocks. It always changes the digest.
    user = found(world, model="seeded:96")
    liar = start_liar(world, user, "0..96")
    alone = Answer(gateway_on(world, user, "--no-verify"), max_tokens=400)
    assert len(alone.tokens) == 400 and not alone.error and not alone.is_exact
    honest = [world.type(world.internet.server(), f"serve --blocks 0..96 --step-ms 0.2 {world.flags}") for _ in range(2)]
    world.until_served(user, honest)

    # A session whose first peer is late tries another, and may so escape the liar. The honest ones are paused until it is too late for that.
    lax = gateway_on(world, user, "--no-verify")
    lax.latest("ready")
    for peer in honest:
        peer.child.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        asked = pool.submit(Answer, lax, max_tokens=400)
        until(lambda: asked.done() or tokens_delivered(lax) >= 20)
        for peer in honest:
            peer.child.send_signal(signal.SIGCONT)
    fooled = asked.result()
    assert len(fooled.tokens) >= 20 and not fooled.is_exact and not fooled.events("witness") and not fooled.events("unverified")
    assert fooled.tokens == alone.tokens[: len(fooled.tokens)]
    # If it happens to replay its tokens on an honest peer, an ordinary session learns too late that it was lied to.
    assert not fooled.error or "not to be trusted" in fooled.error["message"]
    world.until_served(user, honest)

    def a_verified_answer_begins_on_the_liar_and_names_it():
        """The planner prices a peer by its measured speed, so on a busy machine it may pass the liar over."""
        answer = Answer(gateway_on(world, user), max_tokens=400)
        named = {event["peer"] for event in answer.events("liar")}
        assert answer.is_exact and not answer.unverified and named <= {liar}
        began_on_liar = liar in answer.first_route()
        assert named or not began_on_liar
        return began_on_liar

    until(a_verified_answer_begins_on_the_liar_and_names_it, within=3 * PATIENCE)


def a_swarm_is_public_also_to_those_who_join_it_on_loopback(world):
    user = found(world)
    hold(world, user, "0..8", "0..8")
    world.serve(user, "--span 0 --listen 0.0.0.0:4001").latest("listening")
    answer = Answer(world.type(user, "gateway --join 127.0.0.1:4001"))
    assert answer.is_exact and answer.events("witness")
    # With no cache, it remembers no peer that would give the swarm away.
    environment = {**ENVIRONMENT, "XDG_CACHE_HOME": str(world.folder / "empty")}
    session = Command(user, "generate --join 127.0.0.1:4001 --ids 1,2,3 --max-tokens 5", environment)
    world.commands.append(session)
    assert session.end()["digest"] == reference([1, 2, 3], 5)["digest"]
    assert next(line["event"] for line in session.lines if line["event"] in ("witness", "token")) == "witness"


def an_answer_is_told_if_its_swarm_becomes_public_meanwhile(world):
    user = world.internet.server()
    founder = world.type(user, f"serve --model {MODEL} --span 0")
    world.flags = f"--join {founder.latest('listening')['address']}"
    local = world.serve(user, "--blocks 0..8")
    local.latest("complete")
    session = world.type(user, f"generate --ids 0,2,3 --temperature 0.8 --max-tokens 400 {world.flags}")
    flow([session])
    assert not session.events("unverified")
    local.child.kill()
    session.latest("stalled")
    world.serve(user, "--blocks 0..8 --listen 0.0.0.0:4001").latest("serving")
    check([session], hole_s=PATIENCE)
    told = [line for line in session.lines if line["event"] in ("route", "unverified")]
    assert [line.get("blocks") for line in told[-2:]] == [[[0, 8]], None]


def a_verified_follow_up_reuses_its_kv_cache(world):
    user = found(world)
    hold(world, user, "0..4", "0..4", "4..8", "4..8")
    gateway, prompt = gateway_on(world, user), [token % 251 for token in range(300)]
    first = Answer(gateway, prompt, 10)
    second = Answer(gateway, [*prompt, *first.tokens, 1, 2, 3], 10)
    assert all(answer.is_exact and answer.events("witness") and not answer.unverified for answer in (first, second))
    assert (first.cached, second.cached) == (0, 309)


def a_flag_goes_before_a_variable(world):
    user = found(world)
    hold(world, user, "0..4", "0..4", "4..8")

    def start(command, flags, variables):
        words = [*user.prefix, RELAY, "--json", "--quiet", *f"{command} --max-tokens 2 {flags} {world.flags}".split()]
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        world.internet.processes.append(child := subprocess.Popen(words, env=ENVIRONMENT | variables, text=True, **pipes))
        print("Hi", file=child.stdin, flush=True)
        return child

    def outcome(child):
        events, said = child.communicate(timeout=PATIENCE)
        if child.returncode:
            return "refused" if "--no-verify turns off: verifying needs one more holder of blocks 4..8" in said and '"token"' not in events else said
        signs = ['"witness"' in events, '"unverified","blocks":[[4,8]]' in events, "blocks 4..8 were not verified" in said]
        return {0: "off", 3: "falls back"}[sum(signs)]

    cases = [
        ("", {}, "falls back"),
        ("--verify", {}, "refused"),
        ("--no-verify", {}, "off"),
        ("", {"RELAY_VERIFY": "true"}, "refused"),
        ("", {"RELAY_VERIFY": "0"}, "off"),
        ("", {"RELAY_NO_VERIFY": "1"}, "off"),
        ("--no-verify", {"RELAY_VERIFY": "1"}, "off"),
        ("--verify", {"RELAY_VERIFY": "0", "RELAY_NO_VERIFY": "1"}, "refused"),
        ("--no-verify --verify", {}, "refused"),
        ("--verify --no-verify", {}, "off"),
    ]
    runs = [("generate Hi", *case) for case in cases] + [("chat", *case) for case in cases[:3]]
    children = [start(*how) for *how, _ in runs]
    assert [outcome(child) for child in children] == [expected for *_, expected in runs]


def a_request_goes_before_its_gateway_s_flags(world):
    user = found(world)
    hold(world, user, "0..4", "0..4", "4..8")
    usual, strict, lax = (gateway_on(world, user, flags) for flags in ["", "--verify", "--no-verify"])
    assert (answer := Answer(usual)).is_exact and answer.unverified == [[4, 8]]
    for answer in [Answer(usual, verify=False), Answer(strict, verify=False), Answer(lax)]:
        assert answer.is_exact and not answer.events("witness") and not answer.unverified

    def is_refused(gateway, verify):
        command = [*user.prefix, sys.executable, "-c", POST, gateway.latest("ready")["http"] + "/v1/completions"]
        body = json.dumps({"prompt": [1], "verify": verify})
        return "Error 503" in subprocess.run(command, check=False, input=body, capture_output=True, text=True, timeout=PATIENCE).stderr

    with ThreadPoolExecutor() as pool:
        assert [*pool.map(is_refused, [strict, usual, lax], [None, True, True])] == [True] * 3


def every_api_names_the_unverified_blocks_to_its_stock_client(world):
    user = found(world, model=write_actor(world.folder / "actor"))
    hold(world, user, "0..4", "0..4", "4..8")
    url = gateway_on(world, user).latest("ready")["http"]
    told = json.loads(user.run("env", f"PYTHONPATH={ROOT}/python", sys.executable, ROOT / "tests/every_api.py", url))
    assert told == {name: [[4, 8]] for name in told} | {"header": "4..8", "block 5": "4..6", "block 3": None}
    user.run(sys.executable, "-c", DASHBOARD, url, ROOT / "tests")


def a_private_swarm_is_not_verified(world):
    key = world.folder / "key"
    subprocess.run([RELAY, "key", key], check=True)
    user = found(world, f"--swarm-key {key}")
    hold(world, user, "0..8", "0..4")
    answer = Answer(gateway_on(world, user))
    assert answer.is_exact and not answer.events("witness") and not answer.unverified


def up_verifies_once_other_machines_can_join_it(world):
    for flags, is_verified in [("", False), ("--verify", True), ("--listen 0.0.0.0:0", True), ("--listen 0.0.0.0:0 --no-verify", False)]:
        up = world.type(world.internet.server(), f"up --model {MODEL} --peers 2 {flags}")
        assert (answer := Answer(up)).is_exact and bool(answer.events("witness")) == is_verified, flags
        up.child.terminate()
        until(lambda up=up: up.child.poll() is not None)


class CalledFull(Exception):
    pass


def an_answer_whose_last_holder_is_stopping_is_not_told_that_it_is_full(world):
    user = found(world)
    # The holder may leave at once, above all on a busy machine, and then there is no such wait.
    for _try in range(12):
        holders = {peer.latest("listening")["peer"]: peer for peer in hold(world, user, "0..8", "0..8")}
        [session] = world.generate(user, 1, tokens=5000)
        flow([session])
        [[witness, *_]] = session.latest("witness")["chain"]
        holders.pop(witness).child.kill()
        [hop] = holders.values()
        hop.child.terminate()
        reasons = lambda session=session: [notice["reason"] for notice in session.events("stalled")]
        until(lambda reasons=reasons: "no_holder" in reasons())
        if "capacity" in reasons():
            raise CalledFull(session.events("stalled"))
        session.child.kill()


STORIES = [
    pytest.param(
        an_answer_whose_last_holder_is_stopping_is_not_told_that_it_is_full,
        marks=pytest.mark.xfail(strict=True, raises=CalledFull, reason="journal/bugs/notices-a-stopping-last-holder-is-called-full.md"),
    ),
    a_liar_in_the_route_changes_an_answer_only_with_no_verify,
    a_swarm_is_public_also_to_those_who_join_it_on_loopback,
    an_answer_is_told_if_its_swarm_becomes_public_meanwhile,
    a_verified_follow_up_reuses_its_kv_cache,
    a_flag_goes_before_a_variable,
    a_request_goes_before_its_gateway_s_flags,
    every_api_names_the_unverified_blocks_to_its_stock_client,
    a_private_swarm_is_not_verified,
    up_verifies_once_other_machines_can_join_it,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_verifying_by_default(running, story):
    running(story)
