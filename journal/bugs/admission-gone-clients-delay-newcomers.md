# Clients that are gone make every first token a second slower

**Status:** open (admission)

**How it showed.** With one `relay generate` killed every 20 s or so, the median first token went from 0.08 s to about 1 s, for all clients, and
stayed there. In the test it goes from 0.1 to 1.2 s.

**Cause.** `Absentees::recount` (`protocol/src/server/absentees.rs`) takes it for a cut when three silent clients have a tenth of a peer's replicas,
and then holds each newcomer back for `SYN_PERIOD`. Their replicas are kept for minutes, so on a quiet peer three clients that went at different times
are enough.

**Tried.** Only traced. The fix: count only clients that fell silent within a few seconds of each other, and not those whose connection was closed or
reset. Clients that do go together cannot be told from a cut, so for those the hold should end after a minute. W3 wants this same hold to be stronger,
so the two belong together.

**Test.** `clients_that_are_long_gone_do_not_delay_first_tokens` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** After three or more clients have been killed in mid-answer, first tokens take a second longer for up to five minutes.
