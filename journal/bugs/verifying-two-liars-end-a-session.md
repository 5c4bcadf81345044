# Two liars at once can end a session whose tokens were right

**Status:** fixed

**Found by** the fuzzer: seed 630549 with `--drafts --liars --where-possible --patient`, and 50294 with `--real-transport` for `--patient`.

**How it showed.** An answer that had begun on an honest sole holder took two liars in turn as its witness. It failed with the error that its tokens are not to be trusted.

**Cause.** Disputes that share no peer count as proof against the tokens, since one liar cannot cause them. The known-answer test had shown that there were more, and nothing read that.

**Fix.** A dispute is no such proof while holders of some block all give different answers to the test.

**Test.** `witnesses_that_all_compute_wrongly_for_a_while_disprove_no_token` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** The verdict on tokens that are wrong waits until two holders agree. Two deliberate liars that pass the test can still cause it, as they can [change tokens](k1c-two-peers-collude.md).
