"""New requests are refused before running answers starve."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import IncompleteRead

from harness import until


class Starved(AssertionError):
    pass


def begin(gateway, prompt, max_tokens):
    """The lines of its stream, which go on coming. `None` if it is refused."""
    response, lines = gateway.post(prompt=prompt, max_tokens=max_tokens, stream=True, verify=False), []

    def read():
        with suppress(OSError, IncompleteRead):
            lines.extend(response)

    threading.Thread(target=read, daemon=True).start()
    until(lambda: tokens(lines) or any(b'"error"' in line for line in lines))
    return lines if tokens(lines) else None


def tokens(lines):
    return sum(b"token_ids" in line and b'"token_ids":[]' not in line for line in lines)


def expect_no_wait_for_room(answers, length):
    """Until all are whole, none waits over 10 s for a token."""
    seen = [(0, 0)] * len(answers)
    while min(count for count, _ in seen) < length:
        time.sleep(0.2)
        for number, lines in enumerate(answers):
            count, since = seen[number]
            if tokens(lines) > count:
                seen[number] = (tokens(lines), time.monotonic())
            elif count < length and time.monotonic() > since + 10:
                assert any(b'"capacity"' in line for line in lines), lines[-5:]
                raise Starved


def test_follow_ups_leave_room_for_the_loss_of_one_holder_of_three(swarm):
    peers = [swarm.serve("0..8", "--cache-positions 8192 --step-ms 12") for _ in range(3)]
    gateway, prompts = swarm.gateway("--draft none"), [[number] * 1000 for number in range(18)]
    for prompt in prompts:
        gateway.post(prompt=prompt, max_tokens=2, verify=False).read()
    running = [lines for prompt in prompts if (lines := begin(gateway, prompt + [99] * 22, 300))]
    repairs = gateway.metric("gateway_repairs_total")
    peers[0].kill()
    expect_no_wait_for_room(running, 300)
    assert gateway.metric("gateway_repairs_total") > repairs, "no answer met the fault"


def test_an_answer_whose_gateway_was_paused_does_not_wait_for_a_newer_one(swarm):
    swarm.serve("0..8", "--cache-positions 2048 --step-ms 2")
    first, second = swarm.gateway("--draft none"), swarm.gateway("--draft none")
    old = begin(first, [1] * 8, 1700)
    until(lambda: tokens(old) > 150)
    first.child.send_signal(signal.SIGSTOP)
    time.sleep(10)
    begin(second, [2] * 8, 1700)
    first.child.send_signal(signal.SIGCONT)
    expect_no_wait_for_room([old], 1700)


def test_chats_with_no_limit_are_given_room_to_become_as_long_as_the_last_ones(swarm):
    swarm.serve("0..8", "--cache-positions 16384 --step-ms 0.5")
    gateway, length = swarm.gateway("--draft none"), 1800

    def is_served(number):
        with gateway.post(prompt=[number] * 8, n_predict=-1, stream=True, verify=False) as response:
            seen = 0
            while response.status == 200 and seen < length:
                if b'"busy"' in (line := response.readline()) and not seen:
                    break
                assert line and b'"capacity"' not in line
                seen += tokens([line])
            return seen == length

    with ThreadPoolExecutor(14) as pool:
        assert sum(pool.map(is_served, range(4))) == 4
        time.sleep(1)
        assert 6 <= sum(pool.map(is_served, range(14))) <= 16384 // length
