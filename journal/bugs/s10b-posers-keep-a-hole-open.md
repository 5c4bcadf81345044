# S10b. Strangers with no weights can keep a hole open

**Status:** open (strangers)

**How it showed.** In an attack on the fix of [S10](s10-posers-move-the-last-holder.md). Two strangers advertise the blocks that nobody holds, and answer only pings. A peer that could be
spared elsewhere has not moved there after 2 minutes. Without them it moves in 7 s.

**Cause.** A peer can challenge only the holders of blocks that it has itself, so it takes all other adverts at their word.

**Tried.** No code. Each source of evidence was gone through, and none tells such a hole from blocks that are well held:

- *The claimant's answers.* A peer could count only those that answer a known-answer test. That would pass the test below, and stop nobody: a peer without the blocks cannot mark the answer, so any will do.
  If it fetched a block to mark it, the stranger could fetch that too, answer every peer rightly, and still serve no client.
- *Other holders' word.* In a hole there are none.
- *Clients' word.* Only they know that they are not served. But a stranger can be a client, and say that of any blocks. Every peer that can be spared would then go where it points, at the price
  of a replay for each of its sessions, until all other blocks have one holder. That is worse than this bug, which needs the true holders to have gone first.

**Why no fix is possible** while identities are free and the weights public. Take two swarms. In the first the claimants are honest. In the second they run the same program towards every peer, with random
weights of the right shape, and ignore clients. A peer that lacks the blocks gets the same messages in both, but for numbers that it cannot tell from right ones. Nor do clients separate the two, since in the first
a stranger can send every complaint that true clients send in the second. So a rule that moves a peer in the second swarm moves it in the first, wherever and as often as a stranger likes. The one
message that differs is an answer marked against the weights. It would cost every peer a download of blocks that it does not serve, for each span that anybody claims, and the stranger one download in all.

**Test.** `strangers_who_answer_pings_and_compute_nothing_do_not_keep_a_hole_open` in
`crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who pretends to hold some blocks can keep other peers from taking them over when their true holders have gone. Sessions then wait
until it leaves, or until somebody serves them with `--blocks`.
