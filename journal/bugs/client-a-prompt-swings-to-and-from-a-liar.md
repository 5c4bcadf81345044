# A prompt could swing to and from a liar until it is refused

**Status:** fixed

**How it showed.** In one of 40,000 random worlds (`WORLDS=519463..519464`). A fast peer names other tokens to the client, on links with delays. The request changes
between that peer and three honest ones every 3 s or so, and is refused as `busy` after 28 s.

**Cause.** After a dispute the liar is barred, as far as the swarm can spare it. Whenever one of the honest hops missed an answer, if only for 5 ms, the liar seemed to be the last holder of
its blocks, and was let in again. The next dispute then threw away all that had been computed.

**Fix.** No doubted peer is let in again until the hop that it would replace has been silent for 1.5 s (`client/verify/disputes.rs`).

**Test.** `a_prompt_does_not_keep_going_back_to_a_peer_that_names_other_tokens` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Attacked.** Independently, by reading and with the fuzzer only.
In 12,500 fresh seeds of the fuzzer, also with `--patient`, `--real-transport` and without gossip, this and the nine fixes made with it brought no new failure but one needless refusal, and removed two.

**Cost.** Where a hop has really died and only a doubted peer can replace it, the repair begins up to 1.5 s later.
