# P6. Waits of 11 to 40 s after faults, with every block held

**Status:** open (waits)

**How it showed.** As processes, among slow peers or with long contexts. Six sessions took two of three holders that came back together, and waited 21
s where 14.5 would do. A session moved to cold peers 0.6 s after its old one had answered again. Nine of 70 peers vanished, and left some blocks one
small holder.

**Cause.** Four causes were choices, and are mended: [a replica that was closed in a short cut](p6b-a-short-cut-costs-a-kv-cache.md), [replays that shared every batch](p6c-replays-end-together.md),
[prefills ahead of repairs](p6d-repairs-behind-overdue-prefills.md) and [idle holders](p6e-a-holder-idles-beside-a-line.md).

What is left is mostly arithmetic. In the test every copy of the KV cache of four blocks is lost. Six sessions of 700 positions, at 2 ms a position and block, need
6 × 700 × 4 × 2 ms = 34 s of compute. Three holders have 30 s in the 10 s that are promised, so some session is late in any design. Its user is told `capacity`, with an estimate.

**Tried.** On 40 seeds of that world, long waits fell from 235 to 125, of 240 sessions. With one whole replay after another, 120 is the least.
With three sessions, 2 of 80 seeds still have one, where 28 of 40 did: two queued sessions find the same idle holder at once.

Admission could refuse what one holder's loss would not leave time to replay. That was not built. It would not have helped here, where all three holders are lost, and a warm standby already
covers the loss of one. To cover the loss of all, a swarm would have to refuse any context over 10 s of replay, here 1,250 positions, even when idle.
Evening out free peers' caches before a loss was not tried.

**Test.** `long_sessions_resume_in_time_when_their_holders_come_back_empty` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.
The uneven cache has no test.

**Cost.** None.

**Known issue.** With slow peers or long contexts, sessions can wait 10 to 40 s after a loss although every block has a holder, while their KV caches
are rebuilt one after another.
