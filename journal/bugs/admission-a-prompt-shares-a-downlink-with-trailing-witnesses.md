# A prompt crawled down an idle link, beside witnesses that were a few rows behind

**Status:** fixed

**Found by** a trace of the simulated main job's late first tokens.

**How it showed.** 16% of the seconds of first tokens over 15 s were spent under the reader's rate limit. One prompt got 4 to 10 Mbit/s for 18 s, on a downlink of 500 that was 30% busy.

**Cause.** `share_downlink` in `server/rows.rs` took any replica that lacked over 8 rows for a replay, which weighs as eight prompts. A witness at work often lacks so many, and has no more to fetch.

**Fix.** A witness of a running answer counts as a replay only once it lacks over a page.

**Test.** `a_witness_that_is_a_few_trips_behind_takes_no_replay_s_share_of_the_downlink` in `strangers/herds.rs`.

**Cost.** The rates may add up to more than the link, for the time of a page's rows. [verified-pace.md](../verified-pace.md) has the gain.
