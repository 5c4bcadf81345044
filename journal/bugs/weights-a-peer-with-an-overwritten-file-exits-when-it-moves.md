# A peer whose model's file was overwritten exited when it moved

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** It ended with "no longer holds block 4 as it should", although the founder was up and had all weights.

**Cause.** A peer that was given the model's files only copied from them, or with no `--data` just loaded them. It never fetched.

**Fix.** Every peer takes stock of a span and fetches what is lacking, before it lets go of its old blocks. A load that still finds damage goes back to that step.

**Test.** `test_a_peer_whose_file_is_overwritten_fetches_the_blocks_that_it_moves_to` in `tests/test_lasting_weights.py`, and
`weights_that_are_lost_between_their_fetch_and_their_load_are_fetched_again` in `crates/net/src/weights/tests.rs`.

**Cost.** Such a peer reads and hashes a span once more before it loads it.
