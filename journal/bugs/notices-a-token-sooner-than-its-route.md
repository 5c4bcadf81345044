# A token can come sooner than the lab thinks that its route could give it

**Status:** open (notices)

**How it showed.** In the fuzzer's seed 1007829, a session goes back to a peer that has woken, and a token comes 3 ms sooner than the checker allows for that route.
With `--real-transport`, seeds 30568, 702546 and 703063 did the like on earlier commits. No token is wrong.

**Cause.** Not traced. It may be the checker's: in 30568 the session had only ever had one route, and its tokens came in bursts, a round trip apart.

**Tried.** Nothing. Left to try: have the simulator record which peers each token came through, and check routes against that.

**Test.** `no_token_comes_sooner_than_its_route_could_give_it` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** Very rarely, the `route` that is shown may not be the one that a token came through. The tokens are right.
