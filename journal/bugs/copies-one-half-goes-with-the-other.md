# The copy of half a hop was closed when the other half found no holder

**Status:** fixed

**Found by** a trace of the one long wait in `chats:real:1`.

**How it showed.** A session's hop of blocks 28..39 had had a copy for 28..34 for 75 s. One holder after another refused the copy for 34..39. When the last was late with an answer, the first copy went too.
The hop was missed 0.7 s later, with no standby at all, and the session waited 11.7 s.

**Cause.** A plan gave a hop standbys for all its blocks or none, and a replica that no plan names is closed.

**Fix.** While a hop lacks standbys, a copy of one side of its tap stays, if it has rows (`Cover::lone_half`). The hop does not count as covered, and the search for the other side goes on.
`chats` was not run again with this alone. [The refusals](w1-k8-herds.md) that led to it remain.

**Test.** `the_copy_of_one_half_stays_while_the_other_has_no_holder` in `crates/protocol/src/client/pipeline/standbys.rs`.

**Cost.** Such a copy keeps its memory and its stream in a swarm that is short of room for copies.
