# A request could be refused for sessions of its own that had just ended

**Status:** fixed

**How it showed.** `test_an_answer_that_is_too_large_to_hold_is_refused_but_can_be_streamed` once got a 503 on a busy machine. With its nodes and 14 busy loops on one core, most rounds did.

**Cause.** A peer that is short of CPU, as one at low priority soon is, takes no more than 16 sessions. The test hung up a stream of 16, and its next request was refused 40 ms later, before the peers
and the client had caught up. That is a true `busy`. But a request's own later choices start just as soon after its earlier ones, and their refusal ended an answer that had begun.

**Fix.** Once a request has had output, a session of it that is refused with none running is tried again each second, ten times. The test's two halves each have a swarm of their own, with the same requests and checks.

**Test.** `a_batch_that_has_begun_outlasts_a_short_refusal_and_not_a_long_one` in `crates/gateway/src/session/batch.rs`. That one swarm serves again after such a hang-up is in
`test_a_stream_of_many_choices_that_is_hung_up_frees_its_peers_for_the_next_request` in `tests/test_limits.py`.

**Attacked.** Only by reading. The retries end. But they are counted and not timed, so where each refusal itself comes after a wait, the request learns of it ten such waits later.
The test of a hang-up passed three runs of three on a loaded machine. It waits until the peers are free, so an independent review found it weaker on timing than the old one.
`test_a_request_that_comes_at_once_after_a_hang_up_is_not_refused_as_busy` waits for nothing again. Its two requests have eight sessions each, for which no lack of CPU makes a peer's `busy` true.
On a core shared with eight busy loops they were served in nine rounds of nine, while after a hang-up of 16 three of nine were refused. So that size cannot be held to "at once" without failing by chance.

**Cost.** Such a request learns 10 s later that a swarm has really filled up.
