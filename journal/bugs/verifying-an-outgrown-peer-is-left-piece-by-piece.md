# An answer that had outgrown a peer left it one replica at a time

**Status:** fixed

**Found by** the fuzzer: seeds 54 and 648 with `--liars --where-possible --cache-ends --drafts`, and 596 and 995 with `--unequal` too.

**How it showed.** One wait had 10 to 13 routes, and lasted up to 15 s.

**Cause.** A replica on a peer whose KV cache the session had passed was only dearer to the planner. It had nothing to catch up, so it still beat a replay. Each had to be evicted first, which took a plan of its own,
and standbys on other small peers were tried in turn. [Pieces](../pieces.md) made more of them.

**Fix.** Such a replica is no choice (`Choices::add_own`).

**Test.** `a_replica_is_no_choice_once_the_session_has_outgrown_its_peer` in `crates/protocol/src/client/pipeline/choices.rs`.
