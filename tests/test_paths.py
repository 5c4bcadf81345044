"""Paths that drop large packets in silence, and a gateway whose machine changes its address. All run at once."""

import json
import sys

import pytest
from harness import MODEL, reference, run
from world import all_at_once

PROMPT = [number % 256 for number in range(900)]
POST = "import sys, urllib.request as web; print(web.build_opener(web.ProxyHandler({})).open(sys.argv[1], sys.stdin.buffer.read()).read().hex())"


def server(world):
    """Its kernel cuts up each write before the internet sees it."""
    machine = world.internet.server()
    machine.ip("link set up0 gso_max_segs 1")
    return machine


def found(world, args):
    founder = world.serve(server(world), f"--listen 0.0.0.0:4001 {args}")
    world.flags = f"--join {founder.latest('listening')['address']}"
    return founder


def gateway_on(world, machine):
    url = world.start(machine, "gateway --http 127.0.0.1:0").latest("ready")["http"]
    return lambda path, **body: bytes.fromhex(machine.run(sys.executable, "-c", POST, f"{url}/v1/{path}", input=json.dumps(body)))


def check(post, prompt):
    [choice] = json.loads(post("completions", prompt=prompt, max_tokens=4, temperature=0))["choices"]
    assert choice["digest"] == reference(prompt, 4)["digest"]


def a_sole_holder_s_path_shrinks(world, mtu=1280):
    first, laptop = found(world, f"--model {MODEL} --blocks 0..4"), server(world)
    second = world.serve(server(world), "--blocks 4..8 --listen 0.0.0.0:4001")
    world.until_served(laptop, [first, second])
    post = gateway_on(world, laptop)
    check(post, PROMPT)
    world.internet.narrow(second.machine, mtu)
    check(post, PROMPT[::-1])


def so_it_does_to_below_what_ipv6_allows(world):
    a_sole_holder_s_path_shrinks(world, mtu=1000)


def a_client_behind_a_narrow_path_sends_a_long_prompt_and_gets_many_rows(world):
    founder, laptop = found(world, f"--model {MODEL} --blocks 0..8"), server(world)
    world.until_served(laptop, [founder])
    states = lambda post: post("hidden_states", prompt=PROMPT, block=7)
    expected = states(gateway_on(world, server(world)))
    world.internet.narrow(laptop, 1400)
    assert states(gateway_on(world, laptop)) == expected


def so_it_does_where_the_holder_s_own_link_refuses_them(world):
    founder, laptop = found(world, f"--model {MODEL} --blocks 0..8"), server(world)
    world.until_served(laptop, [founder])
    post = gateway_on(world, laptop)
    # A long prompt would get an ICMP error on its way in.
    states = lambda: post("hidden_states", prompt=PROMPT[:40], blocks=[*range(8)])
    expected = states()
    world.internet.core.ip("link set link1 mtu 1280")
    assert states() == expected


def a_volunteer_behind_a_narrow_path_gets_its_weights(world):
    run("export", world.folder / "model", "--model", MODEL)
    found(world, f"--model {world.folder / 'model'} --span 0").latest("listening")
    world.internet.narrow(machine := server(world), 1280)
    assert world.serve(machine, "--blocks 0..8 --listen 0.0.0.0:4001").latest("serving")


def a_gateway_answers_at_once_from_another_address(world):
    founder, laptop = found(world, f"--model {MODEL} --blocks 0..8"), world.internet.server()
    world.until_served(laptop, [founder])
    post = gateway_on(world, laptop)
    check(post, [1, 2])
    world.internet.renumber(laptop)
    check(post, [3, 4])


STORIES = [
    a_sole_holder_s_path_shrinks,
    so_it_does_to_below_what_ipv6_allows,
    a_client_behind_a_narrow_path_sends_a_long_prompt_and_gets_many_rows,
    so_it_does_where_the_holder_s_own_link_refuses_them,
    a_volunteer_behind_a_narrow_path_gets_its_weights,
    a_gateway_answers_at_once_from_another_address,
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_on_an_ordinary_network(running, story):
    running(story)
