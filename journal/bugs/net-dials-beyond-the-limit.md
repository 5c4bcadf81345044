# Three ways round the limit on dials

**Status:** fixed

**How it showed.** By reading the fix for [S13](s13-pending-dials.md). Each way let one address take a peer's files.

**Cause.** A counted dial was taken for ended when any connection to its node was made or failed, so a stranger freed its places by calling under the
names that it had the peer dial. And a relayed peer did not count its dials back, nor those for hole punching, which took eight files for each of 256
circuits.

**Fix.** A dial is counted until that very dial ends. One through a relay is counted until its circuit is open, or for 5 s. Dials back count as those
of one address. Hole punching has a limit of its own, of 512 addresses at once or an eighth of the files.

**Test.** `a_stranger_frees_no_dial_by_calling_under_the_name_that_it_had_dialed` in `crates/net/src/node/tests/strangers.rs`,
`callers_by_circuit_cannot_take_a_guest_s_files_by_being_dialed_back` in `circuits.rs` beside it, and
`many_circuits_together_take_only_so_many_files_at_once` in `crates/net/src/circuit/punching.rs`.

**Attacked.** Two more breaks: [many addresses together](net-many-addresses-fill-the-dial-limit.md), and [a false address for an honest node](net-a-false-address-blocks-a-dial.md).

**Cost.** During such a flood, an honest caller of a relayed peer may stay on its circuit.
