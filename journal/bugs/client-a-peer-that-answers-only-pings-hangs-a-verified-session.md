# A peer that answered pings and no specs could hang a verified session

**Status:** fixed

**How it showed.** In 1 of 6,000 fresh random worlds with one liar (seed 304089). One side needed the liar's blocks, whose honest holders were both on the other side. It asked the liar
again every second, and never had another token.

**Cause.** A peer changes sides only once a side has lacked holders for 4 s. The liar was a suspect after each spec, and cleared again by the next ping. Each time, those 4 s began anew.

**Fix.** They go on if the side lacked holders less than 2 s ago, and no token has come since (`partition_if_starved` in `client/verify/disputes.rs`).

**Test.** `a_verified_session_shares_its_holders_out_anew_to_leave_a_peer_that_answers_only_pings` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Attacked.** Independently, in about 3,000 fresh verified random worlds whose liar ignores all, nine tenths or half of its specs, from the start or from the
third token, beside the usual crashes and losses. None hung.

**Cost.** An honest holder that keeps falling silent during one wait may be left out of the new sides, which then compute everything again.
