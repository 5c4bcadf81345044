# A witness that reached only its client changed sources for ever

**Status:** fixed

**Found by** [making witnesses the default](../one-pipeline.md).

**How it showed.** In one of 9,700 worlds whose peers reach only the client, a verified answer had no token for over 10 s.

**Cause.** Each poll blamed the witness's source before the link had been silent for long enough to get a bridge. The witness then read the hop, and was sent back to the witness before, and each change began the silence anew.

**Fix.** A source whose link is silent is not blamed, as in the route.

**Test.** `so_does_it_in_thousands_of_further_worlds` in `crates/protocol/tests/strangers/random_worlds.rs`, by its seed 9836.
