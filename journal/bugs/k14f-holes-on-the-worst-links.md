# K14f. A hole is still told late on the worst links

**Status:** open (notices)

**How it showed.** A hundred holders, 700 to 1,100 ms away, freeze together. On 30 seeds `no_holder` came late 8 times, before [K14d](k14d-a-hole-among-distant-holders.md) and after it.
And in `thin-downlink.toml` with `real_transport` it came late 23 times on 15 seeds, where it was 316 before [K14b](k14b-hole-behind-a-full-downlink.md).

**Cause.** Not traced. In the first world a holder is given two far round trips and half a second, and it is asked only 2 s into the wait.

**Tried.** For the distant holders, an attempt raised false `no_holder` from 8 to 160 in one world. For the thin downlink, 7618fe88 judges each round of questions by the longest wait, and late notices fell from 38 to none on 30 seeds.
It was undone with four other fixes, as [the gate failed with them](../audit.md#five-fixes-that-were-undone).

**Test.** `a_hole_among_holders_that_are_a_second_away_is_told_within_five_seconds` and `so_is_one_behind_a_thin_downlink_on_real_connections` in
`crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where all holders are about a second away, or a client's downlink is far too thin for its sessions, `no_holder` can come later than 5 s after the last holder has gone.
