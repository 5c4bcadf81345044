# Two seeded tests failed on other draws, with the product right

**Status:** fixed

**Found by** `REDRAW=1` to `12`.

**`the_hops_and_witnesses_of_a_verified_conversation_compute_only_what_is_new`** counted 1,039 positions for 1,038, in 3 of 40 draws. Its meter counted the jobs that a worker was given. A step that is interrupted after
its first block, so that the other chain's can join it, is given twice and computed once. The meter now counts the blocks that each answer says it has passed (`Tap::computed`).

**`a_holder_that_joins_takes_no_unverified_blocks_over_and_confirms_the_next_session`** allowed no second replica, and failed in 7 of 12 draws. It is older than [heirs](verifying-a-sole-holder-hands-nothing-over.md),
which stand by on just such a holder. It passed where its client, which takes 20 ms to sample, thought itself too short of CPU for a standby. It now holds that the newcomer is never asked to do more than stand by,
that the route never changes, and that nobody else gets a second replica.
