# The gateway picks tokens ahead of the witnesses

**Decision.** With tools, a format, log probabilities or a budget for thoughts, the gateway picks each token as soon as the route gives its row, and keeps what it needs to take that back. Such a session is then an ordinary one:
its tokens wait at [the gate](receipts.md#the-gate), and its drafts wait for no receipt. With log probabilities alone it may also close a ring.

## The problem

Every benchmark had used plain text, though coding agents always offer tools. So `scripts/measure-requests.py` times each kind of request through a gateway. These are whole answers of 40 tokens in ms, at bd3898c7, one each.
SmolLM2-135M in `Q4_1` ran on three hops with two holders each, and all nodes were 40 ms apart. They shared three cores of a busy machine, so a tenth either way is noise.

| | unverified, no drafts | unverified, lookup | verified, no drafts | **the defaults**: verified, lookup |
| --- | --- | --- | --- | --- |
| one token | 329 | 302 | 356 | 402 |
| prose | 4,257 | 4,061 | 4,297 | 4,053 |
| the same, streamed | 3,666 | 3,816 | 3,857 | 4,108 |
| code | 3,689 | 4,033 | 3,953 | 4,282 |
| an edit | 4,027 | 1,860 | 4,182 | 2,155 |
| the same, with stop strings | 3,619 | 1,719 | 4,154 | 2,188 |
| the same, with log probabilities | 4,753 | 2,116 | 5,043 | **5,185** |
| prose, with log probabilities | 4,879 | 5,001 | 5,394 | 5,174 |
| a call of one tool | 4,687 | 4,719 | 5,300 | 4,661 |
| a call among 12 tools | 7,069 | 5,528 | 8,838 | **8,211** |
| a schema of 3 properties | 4,803 | 3,557 | 5,257 | **4,933** |
| one of 60 | 4,906 | 3,286 | 5,315 | **4,919** |
| numbers that are overruled | 6,265 | 4,972 | 6,812 | **6,445** |
| `n` of 8 | 5,178 | 5,123 | 5,622 | 5,874 |
| one token after a cached document | 203 | 198 | 266 | 240 |
| the scores of 73 tokens | 402 | 391 | 472 | 478 |
| one embedding | 178 | 171 | 166 | 182 |
| 64 embeddings | 1,065 | 1,107 | 1,410 | 1,599 |

The worst gap was at the defaults: whatever the gateway picked itself lost all that drafts gain. [An earlier fix](bugs/drafts-slow-verified-tools.md) had only stopped them from doing harm.

## The options

| | |
| --- | --- |
| receipts for rows that are still drafts | not built. It changes the wire and the ledger, and witnesses would compute every wrong draft |
| let the session sample, and start a new one wherever the grammar overrules it | not built. A new session costs about two trips, and a model that is not shown its schema is overruled at every key. The gateway would also compute each head twice |
| let the gateway say that it has no token until a row is confirmed | not built. The gate would need a way to give a pick up, which no fuzzer reaches |
| **picks that can be taken back** | chosen. The protocol only gains a request that forbids its ring, which is a state that it already had |
| the same, with a ring until the grammar first overrules it | not built. It would save tools a leg of each trip. But a ring's wrong token is handled as a peer's fault, by cutting all replicas back, and would then come in most answers |

A session does not say that it has taken tokens back. It asks for an earlier position again, and the sampler returns to its mark there. A mark copies the answer and not the prompt, and a grammar's matcher is built again only if the mark is used.

A false row must not end an answer, fail it or make it draw a number again. So those draws wait for their row's confirmation too, and the chain is given an end token meanwhile. It cannot be left without one, since nothing is taken back while a pick is under way.
`Client::steer` still asks only about confirmed rows, since its callers cannot take a choice back.

## What it gains

The same swarm, with the two builds in turn on the fresh seeds 11, 12 and 13. These are all the runs, in seconds. A seed's answers were the same in every cell.

```sh
scripts/measure-requests.py --model SmolLM2-135M-Instruct.Q4_1.gguf --blocks 30 --tokens 40 --rounds 1 --seed 11
```

| verified | lookup, before | lookup, after | no drafts, before | no drafts, after |
| --- | --- | --- | --- | --- |
| a call of one tool | 4.9, 5.5, 5.4 | **3.2, 3.3, 2.6** | 5.2, 5.6, 5.4 | 5.4, 5.8, 5.2 |
| an edit, with tools on offer | 5.2, 5.9, 6.2 | 4.9, **3.1**, 5.4 | 5.3, 6.1, 6.7 | 6.0, 6.0, 5.8 |
| a schema of 3 properties | 5.2, 5.2, 5.6 | **4.2, 4.3, 4.0** | 5.3, 5.3, 5.7 | 5.0, 5.6, 5.0 |
| an edit, with log probabilities | 5.2, 5.3, 5.7 | **2.7**, 4.3, **3.5** | 5.4, 5.3, 5.9 | 4.1, 4.5, 4.2 |
| prose, with log probabilities | 5.2, 5.1, 5.7 | 3.9, 4.4, 4.0 | 5.2, 5.0, 5.3 | 4.5, 4.3, 4.3 |

The ring's gain by itself shows in unverified prose with log probabilities and no drafts: 4.7, 4.8 and 4.8 s became 4.1, 4.2 and 3.9.

**The cost** is that a witness now gathers its steps, as in any session, so the last token is confirmed later. With the seeded model, a verified answer of 4 tokens under a schema took 644, 652 and 629 ms, for 520, 572 and 499.

**A false lead.** Some answers with long prompts had no drafts at all, in both builds. A client that waits for a core sends none while it has standbys, and the peers' prefills had shared the gateway's. With a core for the gateways, which the script now gives them, the drafts came.

## What is left

- **Tools and formats have no ring**, which costs them a quarter where all nodes are equally far apart, and more where the client is further away.
- **Each number that is [drawn again](drawing-again.md) takes a new session.** An answer that was made for that took a quarter longer than one under another schema.
- **A request runs 16 sessions at once**, so 64 embeddings take four rounds.
- **An answer on a sole holder waits for [a last test](sole-holders-tested.md).** That was not timed again, and stays, since it stops wrong answers from ending normally.
- With `seeded:12` and no delay, no API, stream or stop string cost more than the noise, of about 40 ms an answer. That includes a stored response's two copies, on this machine's disk. A grammar took about 1 ms a token.
