# What a client does once it knows better

**The problem.** Four stories on real processes, each with one weight changed in a peer's memory, ended a wrong answer normally although the client had evidence against it:
[a newcomer had contradicted it](bugs/verifying-a-contradicted-answer-ends-normally.md), as an heir or as a recruit, or [another session had convicted its peer](bugs/verifying-a-convicted-peer-serves-other-sessions.md).
[docs/VERIFIED.md](../docs/VERIFIED.md#contradicted-tokens) has today's rules.

## What was tried

| option | result |
| --- | --- |
| a newcomer that contradicts the tokens gives way (079be303) | right for a faulty newcomer, and wrong tokens in the mirror image, which a client cannot tell from it |
| taking that rule out (e1459db3) | one chain still went back to the faulty holder, which always reproduces its own tokens. Two chains stalled under a false `capacity` |
| ending the answer as soon as no known holder is left to try | ended a right answer after 3.4 s, in `an_ordinary_session_outlives_a_replacement_that_lies`, whose client had yet to hear of the third holder |
| waiting for as long as the blocks have another holder | hung beside a liar that contradicted once and then refused everything (seed 109 of the random worlds with no spare KV cache) |
| **the contradicted hop is out, and the answer ends after 5 s with no new chain at work** | chosen |

A chain is new if it does without some peer that has been in every dispute. So a long replay is never cut short, and a retry on the same peers, which catches a passing fault, holds nothing up.

Tokens rest only on the hops of the last one. The first guess was all peers that had ever served unchecked. But each replay is held to the running hash of its predecessor, so an earlier hop has been confirmed by its successor.

That replaced the sets of dissenters and of earlier and last unchecked holders, the heir's giving way, the overruling of recruits, and a disputant's exception for blocks that it had just served.

## Convictions

A peer that was paused while two others outvoted its tokens never takes the test, so it is convicted until it has. At first that needed only one of its blocks to have a known answer.
An independent test on real processes showed the mistake: one wrong weight leaves the other blocks agreed, so the honest holder was convicted on one word, and the faulty one then served alone.
It now takes two rivals for each block, and a known answer for each.

| a conviction ends | why not |
| --- | --- |
| after 5 s, for want of others, as it did within a session | the peer need only ignore the next test |
| after an hour | a volunteer who restarts a block's only holder could not reopen the swarm |
| at the first test that it passes, set regularly | a fault that comes and goes would get back into sessions that have sound holders |
| **at the first that it passes, set only while some session lacks holders or room** | chosen |

## A dispute that nobody can decide

When a hop and its witness differ and there is no third holder, the same peers compute again at once, and then after 4, 16 and every 60 s, or as soon as their test answers agree again. The stall time-out ends that.
While a session lacks a second holder, others are still admitted: refusing them would not give it one. Only its own client's
verified ones are held back, since they would take that holder when it comes.
