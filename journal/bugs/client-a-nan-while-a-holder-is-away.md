# One peer's NaN can end a session while its blocks' other holder is away

**Status:** open (answers)

**How it showed.** In one of 12,000 random worlds (`WORLDS=110443..110444`), a session ended with the error that the model gives no number. The NaN was the
liar's, and its blocks had one honest holder. That world also has a crash, a restart and lost messages.

**Cause.** Not traced. Probably the honest holder had been silent for longer than the 3 s that [a second opinion waits](client-a-nan-beside-a-silent-holder.md),
which leaves the liar as [the only holder](k2b-a-sole-holder-s-nan.md).

**Tried.** Those 3 s mended the other such worlds. Left to try: stall for as long as a known holder that has not given the NaN may come back.

**Test.** `one_peer_s_nan_is_not_put_down_to_the_model_while_the_other_holder_is_away` in `crates/protocol/tests/strangers/random_worlds.rs`, expected to fail.

**Cost.** None.

**Known issue.** If a peer sends a NaN while its blocks' only other holder is away, the answer can end with an error that blames the model. No token is wrong.
