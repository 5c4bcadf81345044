# A response that was stored while the date was far behind was removed after the next restart

**Status:** fixed

**How it showed.** Found by attacking [the fix for a wrong date](gateway-wrong-date-removes-responses.md). A machine without a clock's battery starts in the past, stores a response, and then learns the date.

**Cause.** The leap was left out only in the gateway's memory. The file kept its old date, so to the next gateway it was years old.

**Fix.** The date is read every 10 s. At a leap of over a day, the files from before it are dated forward by as much, and synced.
That has since given way to [an age in which the date has no part](gateway-a-leap-just-before-a-stop.md), which also mends what is listed below.

**Test.** `a_response_that_was_stored_before_the_date_was_put_right_outlasts_a_restart` in `crates/gateway/src/response_store.rs`.

**Attacked.** Independently. A gateway that [stops within 10 s of the leap](gateway-a-leap-just-before-a-stop.md) still loses the response. By reading only: one file that cannot be opened for writing
keeps those after it from being dated forward, and several leaps of under a day each are taken for time that has passed.

**Cost.** A long suspend, or a false leap that is taken back, keeps responses that much longer even across restarts. A leap while no gateway runs still cannot be told from time that has passed.
