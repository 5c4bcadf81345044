# Clients that are gone make every first token a second slower

**Status:** fixed

**How it showed.** With one `relay generate` killed every 20 s or so, the median first token went from 0.08 s to about 1 s, for all clients, and
stayed there. In the test it goes from 0.1 to 1.2 s.

**Cause.** `Absentees::recount` (`protocol/src/server/absentees.rs`) takes it for a cut when three silent clients have a tenth of a peer's replicas,
and then holds each newcomer back for `SYN_PERIOD`. Their replicas are kept for minutes, so on a quiet peer three clients that went at different times
are enough.

**Fix.** Only clients that fell silent within 15 s of each other count. And they count for 45 s, unless a whole chain of peers has been
[missed](w3-k13-overtaken.md) since. Only then can they be starving for room, and not waiting in a hole.

**Test.** `clients_that_are_long_gone_do_not_delay_first_tokens` in `crates/lab/tests/simulation/admission.rs`, and
`clients_that_fell_silent_one_by_one_are_not_taken_for_a_cut` in `crates/protocol/tests/strangers/absentees.rs`.

**Attacked.** Independently, on 10 fresh seeds each: the test's world, with the gone clients 200 ms away, and with three peers. No later first token took over
121 ms. Clients that keep going in threes were not tried.

**Cost.** Three clients that are killed together still make first tokens a second slower, for 45 s. After a longer cut that parts only clients from the
swarm, newcomers do not wait for them.
