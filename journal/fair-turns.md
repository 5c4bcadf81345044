# Keys take turns at the gateway

**Decided:** where a gateway can have several users, it gives the swarm only as many prompts as that has read in the last second, and the key with the fewest sessions goes next.
A refused key that has less than another gets the next room. Batches are a lower class in the same line. [docs/SHARING.md](../docs/SHARING.md) is the guide.

## The problem

Peers share their time among clients, and a gateway is one client. Alice runs 200 workers, each with prompts of 200 tokens and answers of 64. Bob has his own key, and sends a prompt of 200
for 16 tokens every 4 s. He should never be refused, and eight of his ten answers should come within 8 s. Alone, each takes about 1.4 s.

## The options

Real runs of SmolLM2-360M, with one peer and the gateway on two cores of a busy machine, in the dev profile. Every run is listed. Those marked * were streamed, to see first tokens.

| design | Bob's answers, s | over 8 s, or refused, of 10 |
| --- | --- | --- |
| no line | 11.2 to 17.7 | 10, with 3 refused |
| 1. the crowd's sessions ask peers for a queue of at most 1 s, and only a few ask at once | 7.3 to 19.4; 10.9 to 25.5*; 17.0 to 33.1* | 8; 10, with 2 refused; 10 |
| 2. a window of one second's tokens, by the adverts' `position_ms` | 2.8 to 7.0* | 0 |
| the same, counting half of the next prompt | 2.5 to 4.7; 2.0 to 16.0 | 0; 5 |
| 3. **a window of what was read in the last second** | 3.1 to 7.2; 2.4 to 4.5; 2.6 to 5.9; 2.8 to 6.6 | 0; 0; 0; 0 |

**1** needed no estimate of the swarm's size, and would have worked across gateways. But `max_queue` also says when a prefill is overdue and goes with the repairs. So the crowd's
prompts soon went *before* Bob's. And a peer lets any prompt queue behind twice its own work.

**2** failed once, and recovered towards the end of that run, about when the next survey was due. The first guess, a survey that had missed the peer, was not seen in eight starts. But the peer's first
measure of a block ranged from 1.1 to 8.2 ms in them, so a stale and wrong cost is the likely cause. The failed run's advert was not recorded.

**3** believes no figure. It bounds both prompts and tokens, since a cached prompt has many tokens and costs nothing. One prompt for each peer is always allowed, which is all that
a swarm gets whose first tokens take over a second. That may leave a small swarm with long round trips partly idle, and has not been timed.

A prompt that takes minutes would fill that window for everyone. Letting each key always have one prompt under way cured that, but puts one of Alice's before each of Bob's.
So the window leaves out prompts that are 32 times as long as the next, which peers let it pass.

**On a machine with three times more work than cores, the test fails.** Bob alone then took 2.6 to 3.9 s, so he needed nearly all of the peer himself. With one prompt for each key, two runs failed, with answers in 12.6 to 32.5 s
and at least two refusals. As shipped he took 9.1 to 20.9 s, and was never refused. On that machine an emulated peer (`hashed:8`, `--step-ms 4 --position-ms 0.55`) served him alone in 1.6 s.
Beside Alice he took 3.3 to 4.9 s as shipped, and with no line 14.6 to 18.3 s, with two refusals.
Two runs of a release build failed too, on cores that a test suite was using, each with at least five refusals. In the second, Bob alone took 10 to 14 s, so he asked for about three times what the peer could do.

Not built: one client for each key, which would let peers do the sharing. It multiplies connections and surveys, and shares no KV cache fairly.

## What it costs

Alice alone on SmolLM2-135M as Q4_K_M, through a gateway with one key, which has no line, and one with two, in turn. The machine's load varied more than the two differ.
In the first two pairs of the second row, both refused some requests.

| seconds | no line | the line |
| --- | --- | --- |
| one request of 96 prompts, each of 16 tokens and with 16 to generate | 18.6, 27.9, 24.4 | 25.9, 25.9, 24.5 |
| 16 workers, 32 prompts of 200 tokens | 33.1, 29.4, 10.6 | 29.2, 22.2, 11.4 |

A session waits at most 12 s for its turn, since it may then ask peers for 14 s, and its refusal is due within 30.

## Batches

`relay batch` calls a gateway and does not join the swarm. Peers have no class below a prefill that a client could ask for, so only a gateway can make a batch give way.
Beside a batch of 500 requests like Alice's on the 135M, Bob's answers went from 0.6 s to 1.5 to 2.4 s, and one of eight to 5.0 s.

Its answers file is its only state. A separate log of progress would need two writes to agree after a crash. Failures are kept out of that file, so a mended line gets one answer, and not an error and an answer.

## Prompts that wait for something else

The line grows with what has been read in the last second, so it stayed at one prompt for each peer wherever a first token takes longer for another reason than compute. After a peer and a gateway were killed together,
the peer that was left took that for a cut, and had each newcomer wait 3 s. A batch of ten tiny requests then took 34 s, and a test timed out.
Up to eight prompts now also start together if adverts say that they take 100 ms in all. That batch takes 7 s.
