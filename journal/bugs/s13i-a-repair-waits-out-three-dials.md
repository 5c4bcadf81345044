# S13i. A crowd at made-up addresses held a repair up for three dials

**Status:** fixed

**How it showed.** Once each mechanism had its own random stream, a repair beside such a crowd took 10.8 s.

**Cause.** Holders that have never answered came after the others only once three had been tried in vain. Each try waits out a dial, which took up to 3.9 s. With other draws the tries had fallen on holders that
were being pinged already, and so had ended sooner.

**Fix.** Two silent tries are enough (`protocol/src/client/pipeline/tries.rs`).

**Test.** `nor_does_one_that_makes_up_an_address_for_each_identity_or_for_half_of_them` in `crates/protocol/tests/strangers/crowds.rs`, which passes with `REDRAW` from 0 to 3.

**Cost.** After two such tries, and where 16 holders have never answered, a session prefers those that have for at least 5 s.
