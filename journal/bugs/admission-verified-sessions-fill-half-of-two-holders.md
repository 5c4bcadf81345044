# Verified sessions could fill only half of the smaller of two holders

**Status:** fixed

**Found by** reading, once [one pipeline](../one-pipeline.md) had replaced two.

**How it showed.** Two holders of 4,096 positions refused the fifth verified answer of 500 as `busy`, although a loss would have asked no further room for any.

**Cause.** Three rules dated from a sole holder's caching both chains: the half in `server/second_chain.rs`, a reserve from which only answers of over half a KV cache were exempt, and a peer's moving only if its sessions fitted twice in a holder that stays.

**Fix.** A verified session is on both of two holders already, so the reserve is a share of what those sessions leave, and at least the 4% that a sole holder keeps. A move needs room for a session once.
With three or more holders the count of places stays, since a lost witness then needs a new one.

**Test.** `test_two_holders_fill_their_kv_caches_with_verified_answers_which_all_outlive_a_loss` in `tests/test_pieces.py`. Three tests that stated the old rules now state the new ones:
in `server/second_chain.rs`, `placement/cache_tests.rs` and `crates/lab/tests/simulation/public_repairs.rs`. One in `crates/protocol/tests/strangers/false_adverts.rs` meant ordinary sessions, and now gives them an ordinary rank.

**Cost.** A hop that began beside three holders is whole, and needs some blocks cached twice if [its peer is left alone in them](verifying-two-losses-make-a-sound-hop-replay.md). No room is kept for that.
