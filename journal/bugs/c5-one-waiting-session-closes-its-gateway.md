# C5. A verified session that lacked a second holder made its gateway refuse everybody

**Status:** fixed

**How it showed.** An ordinary request got `busy` beside an idle holder of all blocks.

**Cause.** Every session under `capacity` kept all newcomers out, whether or not that could end its wait.

**Fix.** One that lacks a holder which it may use keeps out only its own client's verified newcomers, who would take that holder when it comes. Once
there is one, it keeps all out as before. One that no live holder's cache could take keeps nobody out.

**Test.** `a_verified_session_that_lacks_a_second_holder_keeps_no_other_session_out` in `crates/protocol/tests/strangers/holdups.rs`.

**Cost.** Other clients' newcomers can reach the new holder first, if they hear of it sooner.
