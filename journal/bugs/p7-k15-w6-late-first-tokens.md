# P7, K15, W6. Neither a first token nor a refusal comes within 30 s

**Status:** fixed

**How it showed.** Of 50 prompts that take 6 s each, about 30 get their first token after 30 s, and the last after 80 to 115 s. They are told only
`progress`. The fuzzer has both late first tokens (seed 2042) and refusals in mid-prefill (3059).

**Cause.** Two rules. `Request::waiting_up_to` (`protocol/src/io.rs`), which the gateway and the commands use, sets `max_queue` to the stall time-out
of 10 minutes. Peers then accept any queue, and `first_token::refusal` (`client/session/first_token.rs`) never refuses. With the lab's own `max_queue`
the same burst breaks nothing: about 40 are refused, and the last first token comes after 22 s.

And `refusal` spares every prompt whose prefill is forecast at `SHORT_PREFILL`, 4 s, or more. A shorter one is refused at 28 s even if it is nearly
done, which is the fuzzer's other complaint.

**Fix.** Only a prompt that is forecast at `LONG_PREFILL`, 10 s, may queue for as long as its request allows. Any other joins a queue of 10 s at
most (`client/session/stream.rs`), and keeps asking for as long as three times its prefill still fits in 28 s. At 28 s it is refused, unless it is long by
itself (`first_token.rs`). That is so if it is forecast at 10 s; or at 4 s, with 10 s of compute over all its hops; or if nothing has held it up, since
adverts can make a prompt look short, and it would then be refused on every try.

Refusing all that is forecast at under 10 s was tried first. That refused one session in 130 of `cpus.toml` and `friends.toml` on three of six
seeds, where none may be. Each needed 16 to 27 s of compute.

**Test.** `each_of_a_burst_of_prompts_has_a_token_or_a_refusal_in_thirty_seconds` and
`so_has_a_prompt_of_six_seconds_that_is_held_up_once_it_has_begun` in `crates/lab/tests/simulation/admission.rs`, and the test after them for a
prompt that only looks short. `tests/test_prefill.py` asked that a burst of 33 s be served whole, which is the bug. It now asks for an answer or `busy`
within 30 s, and that each retry is served. An independent review agreed that the old test contradicted the promise, and found every digest still checked.
But the new one would have passed a gateway that refused nine of the 16 at once, where five are refused after 22 s. So it now also forbids a refusal in the first 14 s.

**Attacked.** With 150 prompts of mixed lengths in 40 s, also while one peer vanishes and another freezes, on eight fresh seeds each: no answer was late. Three seeds of a cut that meets prompts
in their prefill had late first tokens before, and have none. Prompts that are long by themselves still take over 30 s in a queue, as intended. All these asked with the lab's own patience.

**Cost.** A caller that sends more than some 25 s of prompts at once gets `busy` for the rest, and must retry. A quote can be wrong, so more prompts are
refused after their prefill has begun. The fuzzer counts that as a failure. With `--patient` it does so on 5 of the seeds 70,000 to 72,500, where it did on none, while it
used to excuse such a prompt's late token. Without that flag, seed 2540 now fails so. A prompt that only looks short is refused while its peers are busy.
