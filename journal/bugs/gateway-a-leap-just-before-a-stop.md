# A gateway that stops within 10 s of a leap of the date loses the responses from before it

**Status:** open (other)

**How it showed.** In an attack on [the fix for a leap](gateway-a-leap-of-the-date-is-forgotten.md). A response is stored while the date is far behind, the date is put right, and the gateway is
restarted 5 s later. The next gateway removes the response at its first tidying.

**Cause.** The date is read every 10 s, and not when the gateway stops.

**Tried.** Nothing yet. Left to try: read the date once more at an orderly stop. For a crash, each file would have to record the machine's boot and the time since then.

**Test.** `so_it_does_one_that_comes_right_after_the_date_was_put_right` in `crates/gateway/src/response_store.rs`, expected to fail.

**Cost.** None.

**Known issue.** Responses that were stored while the machine's date was far behind are removed early if the date is put right while no gateway runs, or less than 10 s before it stops.
