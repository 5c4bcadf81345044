# S13. A crowd of invented peers delays new sessions

**Status:** open (strangers)

**How it showed.** On processes, 10 invented peers cost nothing, 100 delayed first tokens by up to 12 s, and 1,000 by 33 s.

**Cause.** A client chooses by adverts, and loses a time-out on each invented peer that it tries. The swarm finds them out only a few at a time.

**Tried.** The time-out can no longer be stretched by the advert (S1). Left to try: after a few holders that it has never heard from have failed, a
client prefers those that it or its source has heard from.

**Test.** `a_thousand_invented_peers_do_not_hold_up_a_first_token` in `crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who gossips hundreds of peers that do not exist can delay new sessions and repairs by tens of seconds,
until a few minutes after it stops.
