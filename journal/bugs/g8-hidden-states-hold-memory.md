# G8. Hidden states that were not read piled up, outside the budget

**Status:** fixed

**How it showed.** 169 unread answers of 2,000 positions took a gateway from 116 to 918 MB, and none was refused.

**Cause.** A tap gathers all its activations in the client, and hands them over in one event. Nothing charged for them, also not for embeddings and
scores, which run 16 taps at once.

**Fix.** Every tap is charged before it starts, twice if it is verified, and hidden states stay charged until they are read. A request runs fewer taps
at once if they would take over 64 MiB.

**Test.** `test_a_full_budget_refuses_new_activations_and_ends_no_running_answer` in `tests/test_limits.py`.

**Attacked.** By reading only: no other refusal quotes without limit, and every tap is charged first. What a stream keeps of its own answer is not
charged. That is some 100 bytes for each token that its caller has had generated, up to the context.

**Cost.** The limit of 256 MiB for a request now holds for these too: one prompt of a 70B may have about 8,000 positions, and a longer one is refused
as `too_large`. Large batches of long prompts run with fewer at once.
