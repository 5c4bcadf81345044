# A late client took its own slow dials for a hole

**Status:** fixed

**How it showed.** The main job as 700 processes gave four false `no_holder` in two of six runs, 4 to 6.5 s after its three busiest peers vanished.

**Cause.** The loss leaves a client process short of CPU. It dials other holders of the lost blocks, and does not get round to their answers. `stop_waiting` counted each as missed after 0.9 s once the notice was due,
and their deadlines allow only for late timers. Those say little: one client's timers were 78 ms late while the answers that it read were 5.6 s old.

**Fix.** A client that is short of CPU counts a silence only as far as its own answers bear it out: see [late-proofs.md](../late-proofs.md).

**Test.** `a_late_client_takes_neither_its_slow_dials_nor_unread_answers_for_a_hole` in `crates/protocol/tests/strangers/short_of_cpu.rs`. The test after it holds true holes to their time.

**Cost.** A late client whose dials take over 1.5 s may tell a true hole after more than 5 s: about one dial after the third second. It cannot tell the two apart sooner.
