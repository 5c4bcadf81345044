"""A conversation's KV cache is reused from turn to turn, and `usage` says how much of it."""

from harness import MODEL, proof, reference, scrape

PROMPT = [token % 251 for token in range(300)]
ANSWER_TOKENS = 10
# The last token of an answer is not fed back.
FIRST_TURN = len(PROMPT) + ANSWER_TOKENS - 1
# Wrong drafts would count as positions too.
NO_DRAFTS = "--draft none"


def say(client, prompt):
    """Returns the next prompt of the conversation, and how many tokens of this one were cached."""
    answer = client.completions.create(model=MODEL, prompt=prompt, max_tokens=ANSWER_TOKENS, temperature=0)
    assert proof(answer.choices[0]) == reference(prompt, ANSWER_TOKENS)
    return [*prompt, *answer.choices[0].token_ids, 1, 2, 3], answer.usage.prompt_tokens_details.cached_tokens


def computed(peer):
    """The positions that have passed a peer of four blocks."""
    return scrape(peer.metrics)["relay_peer_block_positions_total"] / 4


def test_a_follow_up_computes_only_its_new_tokens_and_an_edit_only_from_its_page_on(swarm):
    peers = [swarm.serve("0..4"), swarm.serve("4..8")]
    client = swarm.gateway(NO_DRAFTS).openai
    follow_up, cached = say(client, PROMPT)
    assert cached == 0
    assert say(client, follow_up)[1] == FIRST_TURN
    assert [computed(peer) for peer in peers] == [len(follow_up) + ANSWER_TOKENS - 1] * 2

    follow_up[200] += 1
    assert say(client, follow_up)[1] == 192


def test_when_a_peer_is_killed_between_turns_only_its_hop_replays(swarm):
    first, last = swarm.serve("0..4"), swarm.serve("4..8")
    client = swarm.gateway(NO_DRAFTS).openai
    follow_up, _ = say(client, PROMPT)
    last.kill()
    replacement = swarm.serve("4..8")
    say(client, follow_up)
    # Over both turns, each position has passed the first hop once.
    assert [computed(first), computed(replacement)] == [len(follow_up) + ANSWER_TOKENS - 1] * 2
