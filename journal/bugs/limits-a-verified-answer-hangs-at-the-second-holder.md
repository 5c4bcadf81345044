# A verified answer hung at the size of its second holder

**Status:** fixed

**How it showed.** In an independent test of a public swarm with caches of 8,192 and 2,048, a chat stalled after 2,030 tokens and failed as `busy`. A named
limit between the two was refused as `no_holder` or `busy`.

**Cause.** The second holder was held only against the prompt and 1,024 more positions, and not at all under `--verify`.

**Fix.** `Verifier::ceiling` holds the whole request against the holders of all chains, for both kinds of verifying. A chat is cut to that, and any other
request is refused with the limit.

**Test.** `the_second_largest_holder_sets_the_limit_of_a_verified_request_however_long_that_is` in `crates/protocol/tests/strangers/cache_ends.rs`.

**Cost.** A verified completion whose limit only one holder could meet is refused, though it might have ended in time.
