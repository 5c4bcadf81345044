# P6d. Repairs waited behind newcomers' prefills

**Status:** fixed

**How it showed.** In the audit's `queue:701` one of two holders restarted beside a long queue of prompts. A session that needed 0.3 s of replay was refused
for 11 s, queued for 6 s more, and had no token for 19 s.

**Cause.** A prefill that has waited long asks as a repair, and so do all those that a failure sets back. Repairs go in the order of their coming.

**Fix.** For compute, such a prefill goes behind the replays of sessions that have had tokens, and is left out of their quotes (`Scheduler::push_at`).
On nine seeds of the test's world, 15 waits of up to 31 s became none, and the longest is 5.6 s. With answers of up to 60 tokens and prompts of 800, 24 became 2.

**Test.** `a_repair_does_not_wait_behind_newcomers_overdue_prefills` in `crates/lab/tests/simulation/waits.rs`.

**Attacked.** Independently, with a holder that vanishes, and round trips of 60 ms. Of 12 fresh seeds one had a long wait, where eight had.
In 12,500 fresh seeds of the fuzzer, also with `--patient`, `--real-transport` and without gossip, this and the nine fixes made with it brought no new failure but one needless refusal, and removed two.

**Cost.** After a failure some newcomers get `busy` in place of a first token: in the second of those worlds 71% were refused, for 68%. A client that falsely claims tokens
passes overdue prefills too, for 10 s of the scheduler's virtual time. The uplink's queue is unchanged.
