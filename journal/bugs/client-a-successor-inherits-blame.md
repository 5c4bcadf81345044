# A session went back and forth for ever between a hop that withheld its rows and an honest one

**Status:** fixed

**How it showed.** Every 5 s the route changed to the honest holder, and 50 ms later back to the liar. No token came.

**Cause.** The time for which a reader had lacked rows was held against whichever source it had at the next poll, and so against the liar's successor.

**Fix.** A source is blamed only for the time since it was named (`client/replica/delay.rs`). The reader keeps its share of the whole wait.

**Test.** `the_successor_of_a_hop_that_withholds_its_rows_is_not_blamed_for_that_wait` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Cost.** A reader that is moved after a cut no longer has its new source blamed at once. One simulated heal after a real cut of 180 s took 4.2 s, where it
had taken under 3.
