# A slow swarm whose spans overlap refuses two in five requests of a light load

**Status:** open (admission)

**Only** on slow machines or links.

**How it showed.** In an attack on [P3b](p3b-overlapping-spans.md)'s fix and on [the turning down of late chains](admission-prefills-begun-in-vain.md). An idle token takes 2.9 s, four requests come at once, and three more in
the next minute. Refusals had been 21 to 25%, most of them at 28 s with the prefill begun. They are now 41 to 43%, nearly all at 14 s.

**Cause.** P3b's fix sizes a batch's prefill by the shortest hop that a slow session has on the peer. Chains here often have a hop of one or two blocks, and the peer that holds ten then gives a prefill 0.6 s in each batch of 3 s.
A prompt that needs 8 s there on the idle peer needs 17 s, and is rightly forecast to be late: with no chain ever turned down, 45% are refused.

**Tried.** Larger shares win the requests back, and each makes running sessions wait more often. New sessions are to be refused before old ones starve, so none was kept. On 40 seeds each:

| the shortest hop counts | refused, of 280 | with twice the peers, 14 requests and mixed prompts: refused, of 560 | waits of over 10 s there |
| --- | --- | --- | --- |
| from a pace of 2 s, as now | 114 | 195 | 41 |
| the same, but not in the client's forecast | 102 | 183 | 57 |
| from a pace of 6 s, and not in the forecast | 95 | 158 | 86 |
| from a pace of 7 s, and not in the forecast | 89 | 143 | 98 |

With the shortest hop left out altogether, 31% were refused, but P3b's own world had waits of over 10 s again on 6 of 40 seeds. A smaller margin in the forecast turned early refusals into late ones: 164 of 420 where
there had been 172, of which 42 had been begun, where 2 had. Left to try: have the planner cut chains into even hops where tokens are slow.

**Test.** `a_slow_swarm_whose_spans_overlap_serves_most_of_a_light_load` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where a token takes about 3 s and peers' blocks overlap, a swarm with only two or three answers under way can refuse a prompt of a few hundred tokens as `busy`, so as to keep their tokens within 10 s.
