# S1b. Invented holders can still close a peer for some seconds every ten minutes

**Status:** open (strangers)

**How it showed.** Of [S1](s1-invented-holders-drain-a-peer.md) one drain is left, of at most 8 s, after which the peer is wary for ten minutes.

**Cause.** Until a drain has been in vain, a peer drains on adverts alone.

**Tried.** Asking the witnesses before every move ends it: leave out both `are_needed` in `placement/mod.rs`. That was undone, together with
[S12](s12-one-advert-takes-room.md)'s fix. Their pings change the history of nearly every simulated world, and four tests on fixed seeds then failed,
on bugs that no fix has been found for yet:

| test | showed |
| --- | --- |
| the fuzzer's seed 49 | a false `no_holder` before the first token. Not traced |
| its seed 31, `--ordinary --liars --late` | a late `no_holder`, as in [K14](w4-k14-false-and-missing-no-holder.md) |
| `so_does_it_where_peers_choose_their_blocks` | heals of 3.6 and 6.7 s. In the second, a peer moved 5 s before the heal, and its session replayed over a full uplink |
| `a_client_that_retains_several_prefixes_on_one_peer…` | a newcomer was refused as `busy` after 0.1 s, while one holder of a block was frozen and another loading. None of 39 other seeds did that |

**Test.** `a_stream_of_invented_holders_never_makes_a_sole_holder_drain` in `crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who invents holders of a peer's blocks can make it refuse sessions for up to 8 s every ten minutes. Peers
that were given `--blocks` are not affected.
