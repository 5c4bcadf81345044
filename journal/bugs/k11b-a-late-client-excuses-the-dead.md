# K11b. A late client excused a dead peer for as long as it was late

**Status:** fixed

**How it showed.** In `late-clients.toml`, 16 of 40 seeds had waits of over 10 s, 168 in all. The dead peer was often found only when its connection broke,
after 8 s. The fuzzer's seed 4535 showed the same behind a downlink of 1 Mbit/s.

**Cause.** Time in which a client could not have heard an answer does not count against a peer. On a core that is always behind, that is all the time. The
client's lateness is also part of the round trips that it measures, from which the deadline follows.

**Fix.** However late a client is, it reads answers in about the order of their coming. So a question is also missed once the client has read the answer to
one that it asked later by a second and two of the silent peer's shortest round trips (`health/failure_detector.rs`). That is counted from when the client
is next seen to run, since it may have been too late to send the question. Dials are left out, and rows from the peer begin the count anew.
Of the 40 seeds one is left, with one wait: see [K11](k11-late-clients.md).

**Test.** `a_client_that_is_always_late_suspects_a_peer_once_others_answer_much_later_questions` and the test after it in
`crates/protocol/src/health/failure_detector.rs`.

**Attacked.** Independently, for harm to honest peers, with no fault. On late clients and on links of 1 Mbit/s the throughput stayed the same. With round trips
of 300 to 600 ms and half the CPU, 24 seeds had 73 late notices against 58, in a build that had other changes too. By reading: a peer can forge the stamp of a pong, and so
overtake questions that a late client has not yet sent. That would cost such a client failovers, and was not tried.

**Cost.** A late client now suspects a live peer that is over a second later than its others, which costs a failover.
