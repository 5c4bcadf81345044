# A dashboard test failed now and then on a busy machine

**Status:** fixed

**How it showed.** `test_under_up_a_killed_peer_is_drawn_being_replaced_and_no_token_changes` failed 3 times in 8 on two busy cores. It found no
circle for a hop, or one of no size.

**Cause.** The page draws the chain anew twice a second. Playwright's `eval_on_selector_all` finds elements in one call and reads them in another, so
a redraw between the two left it with elements that were gone. The test also read the chain, each circle and each bar from different drawings.

**Fix.** The tests find and measure in one call to the page, and the circles and bars all come from one drawing. The assertions and limits are the
same.

**Test.** That test, in `tests/test_dashboard.py`.

**Attacked.** The change was reviewed. It is as strict: each hop must still have just one circle and one bar, and the one inside the other.

**Cost.** None.
