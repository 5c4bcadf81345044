# A polite restart lowered or lifted the limit of a running chat

**Status:** fixed

**Found by** an independent test of clients' records under faults.

**How it showed.** Under `--no-gossip` with one silent node, a large holder was stopped just after a chat's first token. The chat ended with `length` after 282 tokens, which was a small holder's KV cache.
Under `--verify`, a restart of the smaller of two holders made a chat fail with `context_length_exceeded`, where it would have ended with `length`.

**Cause.** The limit was worked out anew at every token for as long as the membership table was being refreshed, from the holders that served just then. And at its limit, a block whose second holder was leaving went by its first.

**Fix.** The limit is settled by the first token at the latest, and the peers that have admitted the session count for it. It rises only if every block has the holders that the session needs.

**Test.** `a_holder_that_leaves_while_the_table_is_being_refreshed_lowers_no_limit` and the next in `crates/protocol/tests/strangers/cache_ends.rs`.

**Cost.** A chat whose client still believes in a large holder that has gone gets an error at the end of its KV cache, and not `length`.
