# K1. A peer that had left the route could still change a token

**Status:** fixed

**How it showed.** A hop was replaced, and the user was shown the new route. The old hop then sent the next one a forged row, ahead of the spec that
named the new source. The client sampled a wrong token from it. An output that a last hop had planted at the client was sampled too, after that hop
had left.

**Cause.** The running hash catches a forged row only when the new source sends the one after it, and by then its token has been delivered. The rules
of `client/provenance/` trusted whatever came from a peer that had ever been shown.

**Fix.** No token is delivered while it rests on a former source's word. A replica that is given a new source reads the rows of undelivered tokens
again from that one, checks them by the running hash, and tells its client (`server/replica/inputs.rs`, `client/replica/vouching.rs`). For that a log
keeps the hash of each row that it has forgotten. The client drops what a leaving hop has sent it for undelivered tokens, and replays no such row
behind another source. If the confirmation does not come, the pipeline is cut back to its last token.

The first version told the client only once. After a cut that word, or the spec that it answered, was often lost, and heals took 5 to 8 s. So a peer
now repeats it at each spec, and confirms anew when it has missed a spec.

**Test.** `a_forged_row_that_overtakes_the_spec_which_names_the_next_source_changes_no_token`, in sixteen worlds, and the three tests after it in
`crates/protocol/tests/strangers/departures.rs`.

**Attacked.** Random worlds with one liar (`crates/protocol/tests/strangers/random_worlds.rs`) had forged and planted rows, lost and delayed messages,
crashes, rings and second turns. Wrong tokens got through [while one was being picked](client-a-token-under-the-next-route.md) and [from an earlier
source](client-rows-of-a-departed-hop-slip-in.md). Both are fixed. No figure made a peer or the client abort.

**Cost.** A token that was already past a lost hop waits for that hop's replacement. A simulated real cut of 30 s heals about 0.1 to 0.2 s later
(means of 14 seeds: 2.2 and 2.4 s, against 2.1 and 2.2 s). A peer keeps 8 more bytes for each position. Peers send their client an `Inputs` without
rows, which no encoding changes for: an older client ignores it, and behind an older peer the client cuts back instead.
