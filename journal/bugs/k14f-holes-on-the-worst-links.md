# K14f. Where all holders are most of a second away, `no_holder` can take over 5 s

**Status:** open (notices)

**Only** on slow machines or links.

**How it showed.** A hundred holders, 700 to 1,100 ms away, freeze together. On 30 seeds `no_holder` came late 8 times, before [K14d](k14d-a-hole-among-distant-holders.md) and after it.
And in `thin-downlink.toml` with `real_transport` it came late 23 times on 15 seeds, where it was 316 before [K14b](k14b-hole-behind-a-full-downlink.md).

**Cause.** Behind the thin downlink, a client's sessions share one round of questions in 125 ms, which falls to whichever asks first. Only a round of a session that had waited 4.5 s stopped waiting for
answers. Where tokens were seconds apart most rounds fell to younger waits, so the oldest went without its verdict for up to a second. That is mended.

Among distant holders, no hole is told before five far round trips have passed, which is what a proof takes: a dial and two answers. From a round trip of a second on, that is over 5 s.

**Tried.** Once any session's notice is due, each round judges as that session's would (`Watch::longest_unproven`). Behind the thin downlink, late notices fell from 38 to none on 30 fresh seeds. That was [undone](../audit.md#five-fixes-that-were-undone) with four other fixes, and has been put back.

For distant holders, the five round trips were cut to 4.5 s once a block's holders had all missed. That was not kept, as it trades late notices for false ones:

| world | seeds | late | false |
| --- | --- | --- | --- |
| the test's | 60 | 19 to 0 | 0 |
| 12 holders, all nodes 1 s apart, all holders freeze | 40 | 160 to 26 | 0 |
| the same, but two are spared, with `real_transport` | 40 | 0 | 0 to 1 |
| the same at 1.5 s | 40 | 0 | 8 to 160 |

Four round trips in place of five, once a block's holders have all missed, make the same trade. In the test's world late notices went from 8 to none on 30 seeds. With 12 holders of which one is spared,
and `real_transport`, false ones went from 2 to 4 where all nodes are 900 ms apart, from 1 to 8 at 1 s, and from 2 to 5 at 1.1 s, on 30 seeds each.

**Arithmetic forces it.** A live holder cannot be told from a dead one until it could have answered. With round trips of up to *R*, that is at best:

| from the loss until | takes |
| --- | --- |
| the last token has reached the client | *R*/2 or more |
| its question to the lost hop has gone unanswered | *R* |
| another holder has been dialed, and could have answered | 3 *R* |
| in all | **4.5 *R***, and the time for which the next token is not yet overdue |

That is over 5 s from *R* = 1.11 s on, and the test's round trips reach 1.12 s. Where a token itself takes a second, it is so from 0.9 s on. Today's rule takes 5.5 *R*, one round trip more, which is its margin
for estimates of *R*. Dialing at the first overdue token would save another, but every slow token would then dial holders, and the limit would only move to 1.4 s. The session is told `repairing` meanwhile.

**Test.** `a_hole_among_holders_that_are_a_second_away_is_told_within_five_seconds` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail. What is mended has
`so_is_one_behind_a_thin_downlink_on_real_connections` in `crates/lab/tests/simulation/notices.rs`, and a unit test in `coverage/watch.rs`.

**Attacked.** Not yet.

**Cost.** None.

**Known issue.** Where all holders are most of a second away, `no_holder` can come later than 5 s. It takes five round trips from the last token, since other holders must be dialed first.
