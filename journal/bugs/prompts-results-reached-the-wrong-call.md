# A tool's result was shown as another call's

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** An agent asked for the weather in Oslo and in Rome, and sent Rome's result first, with its id. The prompt was that of the conversation in which Oslo has Rome's 31 degrees.

**Cause.** Results stayed in the caller's order, and most templates write no ids.

**Fix.** `chat/results.rs` ties each result to its call, by id or else by the tool's name, and sorts a turn's results. Order cannot place a result after a missing one, a late one or a second one, so those are labelled with their call.

**Test.** `test_results_are_shown_in_the_order_of_their_calls` and the next test in `tests/test_prompts.py`. A unit test in `chat/layout.rs` had expected the wrong order.

**Cost.** Such conversations have another prompt than in transformers.
