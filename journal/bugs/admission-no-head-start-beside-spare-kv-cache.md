# A new holder gave starving sessions no head start if the others had KV cache to spare

**Status:** fixed

**How it showed.** In the gate's `holes:real:1`, a peer that had served for 1.3 s let a newcomer in a quarter of a second before a starved session reached it.

**Cause.** A peer that begins to serve [lets the starving go first](admission-a-returned-holder-serves-newcomers-first.md) if its blocks' other holders are full. Only their KV caches counted, and these were short of compute and uplink.

**Fix.** A holder that offers newcomers no room counts as full too (`Server::set_span`).

**Test.** `a_new_holder_waits_for_those_who_starve_where_the_others_have_kv_cache_but_take_no_newcomer` in `crates/protocol/tests/strangers/absentees.rs`.

**Cost.** Newcomers wait up to 1.5 s for such a peer.
