# Tests that fail by luck

**The problem.** Three submissions in four were lost, two of them for one test on real clocks. The aim is 50 clean passes of those tests in a row. **That is not reached**: the passes below are all that were run, each on eight cores beside builds and the gate, where CI gives them sixteen.

| pass | Rust | Python | failures, and their causes |
| --- | --- | --- | --- |
| 1, at a load of up to 370 | clean | 2 failed | the manual was too long. No draft was sent in `test_every_drafter_…`, since a late client sends none |
| 2, with the eight cores full | 2 failed | 5 failed | see below |

In the second, nodes on loopback did not answer for 10 to 20 s. That failed `three_friends_go_and_come_back_in_every_order` and `every_family_outlives_the_loss_of_each_hop`, and the latter again beside the same load. Of Python's:

- Two sent no drafts. One long turn of a starved client counted as a queue at each input that followed, which may have added to its lateness. Now only a client that is mostly busy has a queue.
- One was a new test whose conviction waited behind a long prefill. It was rewritten.
- The strict expected failure `an_answer_whose_last_holder_is_stopping_…` passed, as it did in 2 of 22 runs on idler cores and in 3 of 4 on busy ones: the holder may leave at once. It now tries up to twelve times, and all must be clean.
- `so_does_a_gateway_that_knows_nobody_else` had a request refused. That is not traced, and it passed alone.

Three more failed once each on a crowded machine, and are not traced: `a_client_finds_every_holder_even_after_all_in_its_buckets_have_gone`, `test_a_large_grammar_is_charged_for_each_choice_that_runs`, whose measure of memory may depend on load, and the test of a left model's week.

**Causes that are mended:** [a fetch's buffers](bugs/memory-a-fetch-s-buffers-outlast-it.md), [a ping to an old address](bugs/membership-a-ping-to-an-old-address.md), and a test of liars that expected an order of events which nothing promises. Every Python package of the tests is now pinned.
That test still needs the `liar` event before the answer's end, which a third holder's vote could forestall.
