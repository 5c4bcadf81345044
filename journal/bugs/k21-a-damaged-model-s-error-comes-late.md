# K21. A damaged model's error comes minutes late while a holder is away

**Status:** open (notices)

**Only** in rare cases.

**How it showed.** As the cost of [an earlier fix](client-a-nan-while-a-holder-is-away.md). A session with one chain gets a NaN, and some block's only other holder is silent. The error comes when that holder's advert expires.

**Cause.** Until another holder has computed the blocks, the client gets the very same messages from a damaged model as from a faulty peer. In the second case the answer can still be finished.

**Tried.** Ending the session after 3 s is what the code did, and it blamed a sound model. Any shorter limit ends answers that the holder's return would save, which
`a_nan_waits_for_the_opinion_of_a_holder_that_is_away` forbids for a minute.

**Test.** `a_damaged_model_s_error_comes_in_time_while_a_holder_is_away` in `crates/protocol/tests/strangers/not_finite.rs`, expected to fail.

**Known issue.** If a model gives a NaN while some block's only other holder is silent, the error can come 4 minutes late. `relay reference` shows it at once.
