# A wrong date, or an item's id, removed stored responses

**Status:** fixed

**How it showed.** Found by attacking G14. With the date a month ahead, all were removed at the start or within an hour. `DELETE` with the id of an
item removed its whole response.

**Cause.** Age was taken from the date alone. An id was read only for its number.

**Fix.** Nothing is removed in the first ten minutes, in which a machine learns the date. A later leap of over a day is not counted. A date that is wrong
from before the start and stays so cannot be told from a month with the gateway off. Only a response's own id deletes it.
The rules for the date have since given way to [an age in which it has no part](gateway-a-leap-just-before-a-stop.md).

**Test.** `a_date_that_is_wrong_at_the_start_or_leaps_removes_no_response_early` in `crates/gateway/src/response_store.rs`, and `tests/test_stored.py`.

**Attacked.** A leap was remembered only until the gateway stopped, so [its next start removed them](gateway-a-leap-of-the-date-is-forgotten.md).

**Cost.** After a suspend of over a day, responses stay that much longer. A gateway that never runs for ten minutes removes none.
