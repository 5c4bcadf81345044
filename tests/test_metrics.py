"""Metrics and logs say what really happened."""

import re

from harness import MODEL, scrape, until


def test_peers_and_gateways_count_and_log_a_session(swarm):
    peers = [swarm.serve("0..3", "--log relay=info"), swarm.serve("3..8")]
    gateway = swarm.gateway("--log relay=info --draft none")
    answer = gateway.openai.completions.create(model=MODEL, prompt="12345", max_tokens=20)

    expected = {
        "gateway_tokens_total": 20,
        "gateway_sessions_total done": 1,
        "gateway_open_sessions": 0,
        "gateway_repairs_total": 0,
        "gateway_first_token_seconds_count": 1,
        "gateway_pace_seconds_count": 19,
        "swarm_peers": 2,
        "swarm_fewest_holders": 1,
    }
    metrics = scrape(f"{gateway.url}/metrics")
    assert {name: metrics[f"relay_{name}"] for name in expected} == expected

    for peer, (first, blocks) in zip(peers, [(0, 3), (3, 5)]):
        metrics = {name.removeprefix("relay_peer_"): value for name, value in scrape(peer.metrics).items()}
        assert (metrics["serving"], metrics["first_block"], metrics["blocks"]) == (1, first, blocks)
        # The last token is not fed back.
        assert metrics["block_positions_total"] == (5 + 19) * blocks
        assert (
            min(metrics["batches_total"], metrics["messages_sent_total"], metrics["messages_received_total"])
            > 0
        )

    assert re.search(f'{answer.id.removeprefix("cmpl-")}.*ended outcome="done" tokens=20', gateway.stderr())
    assert "INFO" in peers[0].stderr() and "INFO" not in peers[1].stderr()


def test_a_peer_that_is_killed_at_work_comes_back_with_no_less_than_it_has_shown(swarm, tmp_path):
    start = lambda: swarm.serve("0..8", f"--data {tmp_path} --step-ms 1")
    peer, gateway = start(), swarm.gateway()
    computed = lambda: scrape(peer.metrics)["relay_peer_block_positions_total"]
    with gateway.post(prompt="a", max_tokens=4000, stream=True):
        until(lambda: computed() > 100)
        shown = computed()
        peer.kill()
    gateway.kill()
    peer = start()
    assert computed() >= shown
