# S3. One computed token let a stranger starve for ever, and close an idle peer

**Status:** fixed

**How it showed.** A stranger had one token computed, and then said every 3 s that it starved for the whole KV cache. All of 20 newcomers and 20
repairs were refused. With no token at all, a claim of more than the cache kept newcomers out as long (S13).

**Cause.** Any computed position proved a claim of any size, and so did any refusal, even one that no waiting could end.

**Fix.** A claim is proven only if it could fit and others' work is in its way, or if its client computes on a peer that is in use. Any other draws on
the allowance of 10 s. A claim of over a quarter of the cache holds up repairs only up to eight times what its client has computed there, and 1,024
positions (`on_starving` in `server/intake.rs`). A peer that is in use [can still be closed to newcomers](k4-crying-starvation.md).

**Test.** `one_computed_token_does_not_let_a_stranger_starve_for_ever` and `no_size_of_claim_to_starve_closes_an_idle_peer_for_long` in
`crates/protocol/tests/strangers/claims.rs`.

**Attacked.** A stranger with a second address, or with an eighth of the cache, still closes an otherwise idle peer: see
[K4](k4-crying-starvation.md).

**Cost.** A peer that is nearly idle and has room for a starving session keeps newcomers out for its sake for 10 s, and no longer.
