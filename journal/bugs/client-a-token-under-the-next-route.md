# A token was delivered after a route that had not computed it

**Status:** fixed

**How it showed.** A hop forged an output and refused its replica at once. The user was shown a route without it, and then the wrong token. It
happened in 53 of 7,500 random worlds with one liar.

**Cause.** A token that is being picked is kept when the route changes, and a warm standby takes over sooner than the head runs.

**Fix.** A route that comes into force while a token is being picked is shown after that token (`client/session/mod.rs`), and not at all if that was
the last.

**Test.** `a_token_that_is_being_picked_is_not_shown_as_the_next_route_s` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Cost.** Such a route is shown later, by at most the time to pick one token.
