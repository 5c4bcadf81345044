# A burst of prompts jammed a downlink, and running answers waited

**Status:** fixed

**Found by** [W2b](w2b-the-room-that-is-left-is-in-scraps.md)'s test of a burst, whose downlinks were then widened. An independent review named that.

**How it showed.** With no fault, 35 prompts of 2,000 tokens in 5 s made answers that had begun wait up to 15 s, and change their routes again and again.

**Cause.** A reader names rates that add up to 85% of its downlink (`protocol/src/server/downlink.rs`), but never checked what came. A source keeps a rate that is up to 30% too high, and a client's own replay obeys none.
Once rows queued, a stream that had had none for a second no longer counted, so the others were given more. Steps and pings waited 5 s, the peer was suspected, and the repairs brought more rows.

**Fix.** The reader measures what arrives. While that is over 90% of its link, it halves the rates of prompts and background work at each tick, down to an eighth.

**Tried.** On seeds 101 to 160 of the burst's world, after the choice had been narrowed on seeds 1 to 36:

| | waits of over 5 s | of over 10 s | longest |
| --- | --- | --- | --- |
| before | 160 | 20 | 15.5 s |
| a jam from 93% | 20 | 4 | 12.4 s |
| from 90% | 21 | 0 | 9.8 s |

The first guess was that clients' replays alone did it. Taking those off the room for bulk left 3 waits of over 10 s in 24 seeds, where there had been 4.

**Test.** `a_burst_of_prompts_leaves_running_answers_their_share_of_a_downlink` in `crates/lab/tests/simulation/admission.rs`. The test before it has its first downlinks again.

**Cost.** Prompts and copies reach a peer more slowly during a jam, and for up to 3 s after it.
