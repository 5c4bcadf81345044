# K98b. On uplinks of 1 Mbit/s, a third session is sometimes refused

**Status:** open (admission)

**Only** on slow machines or links.

**Found by** other draws of the test of [thin uplinks](../thin-links.md), which failed with 2 of `REDRAW=1` to `16`.

**How it showed.** Six peers on 1 Mbit/s serve three sessions at a time. On 4 of 40 seeds one request was refused as `busy` after 14 s. In the two that were traced it had the longest prompt, of 400 tokens.

**Cause.** Those rows need 7.4 s on an idle link. The peers granted the request room, and its client turned each chain down, since with their quotes and the other sessions' steps it forecast a first token after 28 s
(`protocol/src/client/pipeline/late_start.rs`). That forecast is too cautious here: a like prompt that came just before the refusal had its token in 9 s.

**Tried.** No fix yet. The forecast's margin is what keeps [prefills from being begun in vain](admission-prefills-begun-in-vain.md).

**Test.** `six_peers_on_thin_uplinks_always_take_three_sessions` in `crates/lab/tests/simulation/thin_uplinks.rs`, expected to fail.

**Known issue.** Where uplinks have about 1 Mbit/s, a prompt of some hundred tokens can be refused as `busy` beside only two other sessions.
