# P7, K15, W6. Neither a first token nor a refusal comes within 30 s

**Status:** open (admission)

**How it showed.** Of 50 prompts that take 6 s each, about 30 get their first token after 30 s, and the last after 80 to 115 s. They are told only
`progress`. The fuzzer has both late first tokens (seed 2042) and refusals in mid-prefill (3059).

**Cause.** Two rules. `Request::waiting_up_to` (`protocol/src/io.rs`), which the gateway and the commands use, sets `max_queue` to the stall time-out
of 10 minutes. Peers then accept any queue, and `first_token::refusal` (`client/session/first_token.rs`) never refuses. With the lab's own `max_queue`
the same burst breaks nothing: about 40 are refused, and the last first token comes after 22 s.

And `refusal` spares every prompt whose prefill is forecast at `SHORT_PREFILL`, 4 s, or more. A shorter one is refused at 28 s even if it is nearly
done, which is the fuzzer's other complaint.

**Tried.** Only traced. The most promising fix: cap `max_queue` at 30 s less the prompt's own prefill, and refuse at 28 s whatever idle peers would
have finished in well under 30 s. Callers that send bursts would then have to retry.

**Test.** `each_of_a_burst_of_prompts_has_a_token_or_a_refusal_in_thirty_seconds` and
`so_has_a_prompt_of_six_seconds_that_is_held_up_once_it_has_begun` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail. The
refusal in mid-prefill has no test: it is what the promise asks of a prompt that cannot be in time.

**Cost.** None.

**Known issue.** In a busy swarm a request can queue for minutes before its first token, instead of being refused within 30 s.
