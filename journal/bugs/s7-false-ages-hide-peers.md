# S7. A stranger hid honest peers from clients, by replaying their own signed adverts

**Status:** fixed

**How it showed.** A stranger got each peer's newest advert by a ping, and gossiped it with an age of 239 s. Clients dropped those peers, so 13 of 24
sessions used the stranger's, and a verified one had both its chains there.

**Cause.** The age is not signed, and the newest version won with whatever age came with it.

**Fix.** A peer takes a newer version of an advert that it has for at most 30 s old. If the false age came first, any fresh version of that advert
corrects it once it has run out (`weigh_age` in `membership/table/merge.rs`). Keeping the replaced advert's age would not have done: a stranger that
stays ahead of every heartbeat would let it run out too.

**Test.** `a_false_age_does_not_hide_a_peer_from_clients` and `false_ages_hide_no_peer_though_they_come_first_and_always_outrun_its_own_word` in
`crates/protocol/tests/strangers/false_adverts.rs`.

**Attacked.** By reading only: since any version corrects the age, a stranger can keep a live entry from running out, until a probe finds its peer
dead. That gives it no more than an invented advert does.

**Cost.** An advert that was held up behind a cut is kept for longer. Dead peers are found by probes, not by that.
