# A dead holder's last answers took `no_holder` back

**Status:** fixed

**Found by** the fuzzer, as seed 611867, in one draw of ten.

**How it showed.** A chain's holders were cut off, and the user was told `no_holder`. They froze behind the cut. A second after the heal the notice became `repairing`, although no holder was back.

**Cause.** The heal delivered the answers that they had given before they froze. Any answer made its peer a witness for its blocks, so the hole had no gap left, and a client that could not get a proof gave it up.

**Fix.** A hole that has been told stays until each of its blocks has a holder that has answered a question of the last 2.5 s, or has gone on answering after its first burst (`Presences::have_returned`).

**Test.** `a_hole_that_a_cut_makes_is_named_within_five_seconds` in `crates/lab/tests/simulation/notices.rs`, on 150 draws of that world.

**Cost.** Where a live holder's first answers are old ones, `no_holder` can stay for one more round trip.
