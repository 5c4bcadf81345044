# W4, K14. `no_holder` is said with no hole, or comes late in one

**Status:** open (notices)

**How it showed.** On a link that flaps, `no_holder` is said 3 to 4 s into a later cut although the client's own region holds every block. And where
dozens of holders freeze together, the notice is still `repairing` after 5 s. That is half of the fuzzer's failures (seeds 847, 5537, 5720, 6943,
401592, 420345, 428541).

**Cause.** Both are in `Coverage::hole` (`protocol/src/client/coverage/mod.rs`). A mere lack of proof counts as a hole unless the client is
*hindered*, which a cut makes it only through holders that are `Answer::CutOff`. After an earlier cut the far holders are suspects already, so none
is.

The late notice has two causes. In five of those seven seeds the client is short of CPU. It is then hindered, and tells of a hole only in a round in
which no holder's answer is awaited. But its dials count up to eight times in `Budget::take_dial`, so it asks the holders one by one, and one is
always awaited. In 420345 an earlier hole has spent that budget, and in 5720 the downlink is full.

And `Presence::lapses` (`coverage/presence.rs`) adds twice a peer's least round trip. For a peer whose only answer was held up by an earlier freeze,
that is seconds. Such peers stand as witnesses one after another, and no roll call begins.

**Tried.** Counting the client as hindered whenever the failure detector sees an outage took 22 false notices to 1. Not waiting for the last holder's
answer gave a false `no_holder` (seed 511547). Letting a silent round count for a second mended none of the seven seeds, and free dials for a punctual
client mended one. Capping a presence's round trip at a far one plus `UNUSUAL_DELAY` mended the second hole on four seeds of four, but none of the
seven, and was not tried on thin links.

**Test.** `a_link_that_flaps_is_not_taken_for_a_hole`, `a_second_hole_among_many_holders_is_told_within_five_seconds` and
`so_is_a_first_one_to_a_client_that_is_short_of_cpu` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail. K14's false
`repairing` (seed 6466) and its notices that come late on slow models have none.

**Cost.** None.

**Known issue.** On a link that flaps, a session can be told `no_holder` for a moment although every block has a holder. When many holders freeze at
once, that notice can come some seconds late.
