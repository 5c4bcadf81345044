# Holding a sole holder to its own answers

**The problem.** All 83 wrong answers in 266 swarms under faults came from faulty peers in blocks that nobody confirms. That had been argued to have no fix, which is true of a liar, and of a fault that comes and goes between two tests.
But in most cases the client had already heard two different answers to the known-answer test from that peer, or would have if it had asked once more.

## Who is convicted

| tried | result |
| --- | --- |
| have the referee judge each of two answers | mends a holder that recovers, but tokens flow while the block is fetched (a minute at 1 Mbit/s), and blocks over 2 GiB or two wrong answers are never decided |
| convict any peer at once whose answer changes | failed `answers_that_no_verified_token_has_followed_decide_no_later_dispute`. A conviction acquits the other party of a dispute, and a change does not say who is wrong *now*: a cured peer cleared a liar, which then served alone |
| **convict for a change only where a session trusts that peer alone** | kept. Beside a second holder nothing changes, but that its KV caches are forgotten |

A peer's *sheet* is its first answer for each block, until one of those is known to be wrong. A convict that comes back to its sheet is let off without a referee, so a restart cures a holder of a model of any size.
That is wrong only if its first answers were faulty and the very same fault returns. A convict's answers for new blocks are not entered, or it would pass on its own word.

## The last test

An answer that rests on sole holders closes its replicas, sets them the test, and ends once they have answered. Holding the last token back instead would have cost every reader a round trip, and needed a notice for the wait.

A peer rests between tests, for 200 ms at least. That would have limited one caller to five short requests a second. So a peer that is asked by a client whose verified replica then closes answers at once if it is idle, and otherwise after three times a run's length, or 4 s. It does not leave before that.
With 10 ms each way, an answer of 1 or of 200 tokens ends exactly 20 ms later than an unverified one.

At first a suspect was not waited for, and a leaving peer went as soon as its replica had closed. An independent test got wrong answers to end normally by both ways.
Now only a silence of 8 s ends the wait. Failing there would let a crash after the last token cost a right answer, and a liar could as well pass.

## What it gains, and what it costs

An independent campaign of 36 random swarms as processes, skewed to sole holders, with faults in their weights that come in spells. The seeds were the same, and the last test did not yet wait for leavers and suspects.

| | before | after |
| --- | --- | --- |
| answers that ended normally | 836 | 879 |
| of those, wrong | 171 | 13 |
| right tokens, and then an error | 33 | 45 |

Nine of the 13 were traced, and in each the fault had ended before the answer did. In 45 ordinary random swarms it was 1 wrong answer before and none after, beside 7 and 5 that had asked not to be verified.

With a step of 100 ms, an embedding on an idle sole holder takes 0.21 s for 0.11. Beside a running answer it took 1.10 s for 0.25 while the rest was nine runs long, which is why it is now three. 150 callers of 10 tokens got 19% fewer answers from two sole holders. With second holders nothing changes.

## What is left

- A fault that comes and goes between two tests, or that was there at the client's first test and stays.
- A fault in an expert that the test's two positions do not pass.
- An answer that is ended at a stop string after its session has failed for another reason takes no last test. And its last piece waits for the test with no notice.
- Ordinary sessions, which take no test. A peer that checked its loaded weights against their hashes in the background would cover the last two. That is not built.
