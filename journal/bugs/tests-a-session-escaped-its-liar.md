# A test of verifying failed when its session escaped the liar

**Status:** fixed

**Found by** CI, once, under heavy load.

**How it showed.** `a_liar_in_the_route_changes_an_answer_only_with_no_verify` failed in 7 of 8 copies that shared one core. In all seven, the answer that was meant to be fooled was exact.

**Cause.** The test took the quickest holder to be the one that computes the answer. On a busy machine the liar is late, so the session tries an honest peer too,
finds that the two differ, names the liar and gives the right answer. Once the planner chose an honest peer first. The product was right each time.

**Fix.** The honest peers are paused until the unverified answer has 20 tokens, which only the liar can have computed.
Verified answers are asked for until one begins on the liar and names it. Each of them must be exact and wholly verified, and name nobody else.

**Test.** The same, in `tests/test_public.py`. All of 8 copies on one core pass, each with its first verified answer.

**Cost.** None.
