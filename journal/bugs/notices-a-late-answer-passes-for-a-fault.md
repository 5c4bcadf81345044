# On slow connections, a late answer can pass for a repair or a hole

**Status:** open (notices)

**Only** in rare cases.

**Found by** the fuzzer with `--drafts --real-transport`: seeds 912113 and 912169 of 5,000 with `--patient`, and 941127 and 941207 of 2,000 with `--late`.

**How it showed.** Two sessions were told `repairing` although their chains stayed sound, and two `no_holder` with no hole in the last 5 s.

**Cause.** In 912113 a block's only holder answered nothing for 4 s, shortly after a cut and just after the client had sent it rows. In 912169 a step of up to 16 rows took 6 s, and its last hop was twice late
with an answer. Both answers probably waited behind rows on a connection with a small window. The other two were not traced.

**Tried.** No fix yet.

**Test.** `a_sound_chain_on_slow_connections_is_told_of_no_repair_and_no_hole` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. Seed 912169 fails in 8 of 12 draws.

**Known issue.** In 4 of 7,000 simulated storms on real connections, a session was told `repairing` or `no_holder` while its peers were only slow.
