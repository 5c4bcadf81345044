# A long context is uncovered while its copy is being made

**Status:** open (waits)

**How it showed.** In the gate's `agents`, about once a run of 300 sessions. Most such waits take 10 to 16 s. Seed 9911 had three, of 13 to 14 s, all on one successor. They were not traced.

**Cause.** A row of 8 kB takes 0.22 ms on that world's best uplinks, and 1.9 ms on its others. So in 10 s no more than 46,000 positions cross fibre, and 5,300 cable. Twelve blocks compute about 39,000 in that time.
Its contexts have 32,000 to 60,000. A loss is therefore survived in time only if the copy had mostly been made before it, and making one takes just as long.
On seed 7101 a tenth of all hops had a copy that was still filling.

Of 14 traced waits of over 10 s, on seeds 7101 to 7112, 11 found the standby still filling, two found one that was far slower than had been predicted, and one found none.
After a conversation's first turn, the commonest reason for a new copy is that the peer of the old one, or of the hop, has failed. So these are two faults within the time of one copy. The longest waits, of up to 51 s, are those
on a standby that has slowed down tenfold, behind a hop on cable: a replay elsewhere would take 99 s.

`cpus` has the same cause, with compute in place of links. On seeds 1, 3, 4 and 5, five of its six waits of over 10 s came within 26 tokens of the first, while the standby was still computing the prompt.
A run has up to three, so its `pause_p99` goes from 5 to 24 s between seeds.

**Tried.** Three faults that the traces showed are mended. None moved the count by more than chance would.

| `agents`, with the real transport, seeds 7101 to 7112 | waits over 5 / 10 s |
| --- | --- |
| before | 33 / 14 |
| [a refused standby keeps its rows](copies-a-refused-standby-loses-its-rows.md), and [a repair heeds a fuller copy](copies-a-repair-passes-over-a-filling-copy.md) | 28 / 13 |
| and [slowed peers draw no copies](copies-slowed-peers-win-the-draw.md), going by their steps alone | 26 / 11 |

The last two rows also had two rules that were not kept: a follow-up's leaning to its last chain, and a repair's taking the session's own replicas wherever they alone could be ready in 8 s.

Not tried: two standbys for each hop, for which that world lacks the KV cache, and holding a first token back until its copies are made, which would not cover a second fault.

**Test.** `a_long_context_resumes_in_time_though_its_copy_has_only_begun` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Known issue.** A context of tens of thousands of tokens takes 10 to 100 s to copy, at its start and after each failure. If the hop is lost in that time, the answer waits for a replay: usually 10 to 16 s, and at worst a minute.
