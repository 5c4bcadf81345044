# A long replay was evicted for sessions that came after it, and one row a second closed a peer

**Status:** fixed

**How it showed.** In an attack on the fix of S3, which brought it. An honest replay of 6,000 positions came at 10 rows a second, as a large model's
does behind a CPU. The peer let newcomers into its room, and evicted it before it had caught up. A first fix believed in full any replay that brought 32 rows in
30 s. A replay of one row a second was then still evicted, and a stranger with four rows every 3 s had 20 of 20 newcomers and repairs refused, whatever the KV cache's size.

**Cause.** After 30 s a peer kept room either for all of a replay, or only for the rows that would come in 5 minutes. In the second case it cut the grant back to that, and
the replay outgrew it. Forecasts also took any replay to end after its last decode step, as if catching up took no time.

**Fix.** There is no threshold. A replay that has had its trial is given the next 5 minutes' rows at once, and the rest as a course, at four times its rate and up to an hour
ahead (`Promise::course` in `server/promise.rs`). Its grant becomes that course (`server/grant.rs`), and no forecast counts on its end until it has caught up. So the
newcomers that get in are those that will have ended in time.

**Test.** `a_replay_of_one_row_a_second_keeps_its_room_from_newcomers`, `a_slow_replay_shares_its_room_with_newcomers_that_end_in_time` and
`a_replay_that_trickles_steadily_keeps_only_the_room_and_the_place_that_its_rate_needs` in `crates/protocol/tests/strangers/claims.rs`.

**Attacked.** In 600 random series, a stranger trickled a long replay at 1 to 100 rows in 3 s, changed its length, end and pace, and then sent all its rows at once. None of the
sessions that had been let in meanwhile was evicted.

**Cost.** A replay that has over 5 minutes to go, and then comes [much faster](peer-a-replay-that-speeds-up-loses-its-room.md), can be evicted. That was so only below
32 rows in 30 s.
