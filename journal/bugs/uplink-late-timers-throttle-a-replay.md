# On a busy machine, a replay beside steps went at a tenth of the link's speed

**Status:** fixed

**Found by** the fuzzer, as seed 4561.

**How it showed.** Two sessions were replayed from one peer to another. Once the first had resumed, the second's rows crossed at 35 Mbit/s, on idle links of 500, and it waited 13 s.

**Cause.** On a connection that also carries steps, bulk goes in pieces of 128 kB, and each piece waits for a timer. The source's timers were 30 ms late, so it sent 128 kB in 30 ms.
The room on the uplink already allowed for that lateness, and the size of a piece did not. Prefills were slowed alike.

**Fix.** A piece that a session waits for lasts at least twice the peer's lag, at the rate that its reader has named (`rows_beside_steps` in `protocol/src/server/uplink.rs`). A peer whose timers are on time sends as before.
In the test's world 5 of 12 seeds had a wait of over 10 s, up to 13 s. Now none of 24 has.

It has been shown only in simulation. As processes that world's timers were 4 ms late at the 99th percentile, and its longest wait was 7.7 s with the fix and 7.6 s without.
With all its nodes stopped for 25 ms of every 26, both builds had three long waits, of up to 44 s.

**Test.** `a_peer_that_waits_for_a_core_replays_beside_steps_in_time` in `crates/lab/tests/simulation/waits.rs`.

**Cost.** On a late peer a step can wait behind a larger piece. In the test's world the pace did not change.
