# P3b. Where peers' spans overlap, newcomers' prefills still make running sessions wait over 10 s

**Status:** fixed

**How it showed.** In the world of [P3](p3-prefills-starve.md), with the three peers holding 5, 10 and 5 of the 12 blocks, 31 of 40 seeds have waits of over 10 s. On eight further seeds the
longest was 11.8 s, where it had been 15.4. With two holders of each span, more newcomers and prompts of mixed lengths, it was 16.1 s, and had been 22.6.

**Cause.** `Budget::most_prefill_ms` (`protocol/src/server/budget.rs`) gave a peer a share of the 9 s by the blocks that it holds. A chain uses only some
of each peer's blocks, and waits for its whole batch all the same. Here the shares added up to 20 twelfths.

**Fix.** The share goes by the shortest hop that a running session has on the peer. Only sessions that take `SLOW_TOKEN`, 2 s, count, so quick swarms are as before. That alone
left a wait of over 10 s on 3 of 100 fresh seeds, since prefills always get a quarter of a batch's fixed cost. So a batch also takes no more prefill than lets each of its steps end
within 9 s of that session's last (`Batcher::spare_late_steps`). A stranger can play late steps, so a prefill has its usual share of every fifth batch.

On 100 fresh seeds of the test's world, such waits fell from 309 to none. With two holders of each span, twice the newcomers and mixed prompts, they fell from 1,750 to 307, though the longest was
18.3 s, where it had been 16.4. There a chain can lie on peers whose batches take 6 s in all without any prefill, which is [the case of the slowest peers](admission-prefills-on-the-slowest-peers.md).

**Test.** `newcomers_leave_running_sessions_a_token_every_ten_seconds_where_spans_overlap` in `crates/lab/tests/simulation/admission.rs`.

**Attacked.** Independently, on 20 fresh seeds each of other spans with prompts of mixed lengths, and of a light load. Seeds with a long wait fell from 5 and 1 to none. The light load's
refusals doubled, which was not told apart from [the turning down of late chains](admission-prefills-begun-in-vain.md).

**Cost.** In those two worlds refusals rose from 86 to 89% and from 88 to 90%. In the second, long prompts are slower: 661 had their first token after 30 s, where 621 had. One slow session with a short hop, a stranger's too, slows a slow peer's prefills to a fifth of their idle rate at worst.
With only seven requests in the test's world, refusals rose from 21 to 43%, on 20 seeds in which nobody had waited 10 s. A draft of this fix refused 41% with no chain ever turned down, so most of that is the smaller share. That is [an open bug](admission-a-slow-swarm-refuses-a-light-load.md).
