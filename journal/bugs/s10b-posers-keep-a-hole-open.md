# S10b. Strangers with no weights can keep a hole open

**Status:** open (strangers)

**How it showed.** In an attack on the fix of [S10](s10-posers-move-the-last-holder.md). Two strangers advertise the blocks that nobody holds, and answer only pings. A peer that could be
spared elsewhere has not moved there after 2 minutes. Without them it moves in 7 s.

**Cause.** A peer can challenge only the holders of blocks that it has itself, so it takes all other adverts at their word.

**Tried.** Nothing yet. Left to try: peers that have a claimant's blocks could report it down when it fails their challenge, but in a hole there are none. Clients know who
has served them, but an accusation proves nothing.

**Test.** `strangers_who_answer_pings_and_compute_nothing_do_not_keep_a_hole_open` in
`crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who pretends to hold some blocks can keep other peers from taking them over when their true holders have gone. Sessions then wait
until it leaves, or until somebody serves them with `--blocks`.
