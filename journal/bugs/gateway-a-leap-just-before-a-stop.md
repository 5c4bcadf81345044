# A gateway that stopped within 10 s of a leap of the date lost the responses from before it

**Status:** fixed

**How it showed.** In an attack on [the fix for a leap](gateway-a-leap-of-the-date-is-forgotten.md). A response is stored while the date is far behind, the date is put right, and the gateway is
restarted 5 s later. The next gateway removes the response at its first tidying.

**Cause.** A response's age came from the date, less the leaps that a running gateway had noticed. It missed a leap just before a stop, one while no gateway ran, and any of under a day.

**Fix.** Leaps are no longer looked for. A response is removed only when it is 30 days old by the date and also by a lower bound on its age, in which the date has no part (`gateway/src/response_ages.rs`).
The bound starts at zero when a gateway first sees the file, so old files need no change. It grows with the monotonic clock: while a gateway runs, and on Linux between two gateways of one boot.
It is saved at each tidying. Those come at the start, a second later, and then ever more rarely, up to hourly, so that short runs add up too. A saved bound that is stale or lost only keeps a response longer.

**Test.** In `crates/gateway/src/response_store.rs`: `so_it_does_one_that_comes_right_after_the_date_was_put_right`, `a_date_that_leaps_between_two_gateways_or_in_many_small_steps_removes_no_response`
and `a_response_expires_on_a_gateway_that_is_killed_every_few_seconds`. Those in `response_ages.rs` have reboots, a shared folder and a damaged file.

**Attacked.** Independently, with real gateways. One ran throughout while 30 others each stored a response and were killed. The files' dates leapt by up to 41 years, during runs and between them,
and the file of ages was cut short or deleted six times. Nothing was lost, and no age was overstated. [A shifted monotonic clock](gateway-a-shifted-clock-proves-an-age.md) did lose one, which is fixed.

**Cost.** Time with the machine off cannot be told from a leap, so it does not count. On a machine that is on for 8 hours a day, a response stays for 90 days, and takes its room for as long. The time between two gateways is
lost if the machine was restarted, and always outside Linux. Responses from an older build get 30 days anew. There is a new file, `responses.ages`, with 70 bytes for each response, and the ages are in memory too.
