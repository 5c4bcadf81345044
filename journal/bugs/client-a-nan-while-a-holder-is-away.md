# One peer's NaN could end a session while its blocks' other holder was away

**Status:** fixed

**How it showed.** In one of 12,000 random worlds (`WORLDS=110443..110444`), a session ended with the error that the model gives no number. The NaN was the
liar's, and its blocks had one honest holder.

**Cause.** A lost message had made the honest holder a suspect. After the 3 s that [a second opinion waited](client-a-nan-beside-a-silent-holder.md) it
counted as gone, which left the liar as [the only holder](k2b-a-sole-holder-s-nan.md). So did a holder that was loading, or reported down.

**Fix.** `Verifier::retry_nan` (`protocol/src/client/verify/disputes.rs`) counts every holder whose advert has not expired, and the session stalls until
one of those has given its opinion. Meanwhile it tries the same peers again, with rests of up to 4 s. If its stall time-out comes first, the error says
that the blocks need one more holder, and does not blame the model.

**Test.** `one_peer_s_nan_is_not_put_down_to_the_model_while_the_other_holder_is_away` in `crates/protocol/tests/strangers/random_worlds.rs`, and
`a_nan_waits_for_the_opinion_of_a_holder_that_is_away` and the test after it in `crates/protocol/tests/strangers/not_finite.rs`.

**Attacked.** Independently, on 8,600 random worlds whose liar sends NaNs and tells one other lie, half of them with peers frozen for up to 9 s. None
failed.

**Cost.** Where the model itself is damaged, and some block's only other holder has lately gone, the error comes up to four minutes later: when that
holder's advert expires.
