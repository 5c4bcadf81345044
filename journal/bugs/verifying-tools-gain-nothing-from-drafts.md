# Verified answers with tools, a format or log probabilities gained nothing from drafts

**Status:** fixed

**Found by** timing each kind of request through a gateway, with `scripts/measure-requests.py`.

**How it showed.** An edit of 40 tokens took 2.2 s at a public swarm's defaults, and 5.2 s with `logprobs`, as long as with no drafts. Coding agents, which always offer tools, got the same.

**Cause.** The gateway's choice of a token could not be taken back, so it was made only from a confirmed row. A right draft is confirmed only after the client has committed it, and so still cost a trip.

**Fix.** The gateway [picks ahead of the witnesses](../picks-ahead.md), and takes its picks back as a session does.

**Test.** `tests/test_picks_ahead.py`, and `false_rows_leave_no_trace_in_the_confirmed_draws` in `crates/chat/src/grammar/tests/picks.rs`.

**Cost.** A verified answer that its grammar ends computes a row or two more. A number that is drawn again counts for one more token in a key's usage.
