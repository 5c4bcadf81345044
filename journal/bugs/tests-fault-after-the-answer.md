# Four fault tests could kill their peer after the answer had ended

**Status:** fixed

**How it showed.** By reading, and then by making a stand-in take 12 s longer to start: all three Python tests
then failed, saying that a session had not met the fault. With the fix and the same delay they pass.

**Cause.** These tests start a stand-in between the first token and the kill, and wait until `relay status` lists it. The answer's time is emulated, and
the stand-in's is the machine's, so on a busy machine the answer wins.

**Fix.** The kill comes when the stand-in is listed, as before, or at the latest 8 s after the asking, when the emulated delays alone leave 1.6 s of every answer
(11 s for a prefill of over 12 s). The sessions then wait in a hole, against the same limits. No load, seed or limit changed.

The tests that hold real processes to times were left as they are. On two cores that other swarms used too, `lab_hosts.rs` and `lab_processes.rs` passed 3 times in 3.
The 45 ms in `crates/processes/src/edge/tests.rs` held 65 times in 65 on one core, 25 of them beside three busy loops.

**Test.** The three tests `…while_a_peer_is_killed` in `tests/test_faults.py`, and `one_peer_is_replaced_by_two_with_other_boundaries` in `crates/relay/tests/swarm/faults.rs`.

**Cost.** None.
