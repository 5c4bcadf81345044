# W4, K14. `no_holder` is said with no hole, or comes late in one

**Status:** fixed

**How it showed.** On a link that flaps, `no_holder` is said 3 to 4 s into a later cut although the client's own region holds every block. And where
dozens of holders freeze together, the notice is still `repairing` after 5 s. That is half of the fuzzer's failures (seeds 847, 5537, 5720, 6943,
401592, 420345, 428541).

**Cause.** All are in `protocol/src/client/coverage/`.

The false notice: one missed question cast a doubt that lasted until the swarm was proved whole, although another holder of those blocks had answered
since. With witnesses beyond a flapping link that proof takes long, and its lack was then called a hole.

The late one had four causes. A peer whose only answer a freeze had held up stood as a witness for seconds. A late client asked two holders, and the
rest only when those had missed. Its dials ran out, so it asked the last holders one by one, and one answer was always awaited. And a downlink that
replays kept full hid any hole.

**Fix.** A miss counts only while the same blocks have stayed in doubt for a second. A witness stands for at most two far round trips beyond
`LONGEST_SILENCE`. After 2 s without proof, eight holders of the scarcest block are asked together. Once they have missed, the others are dialled from
a budget of their own, as are two in each region that has had no question. At `LATEST_NOTICE` the last few answers are no longer waited for. A full
downlink excuses a silence only until a later question is answered.

That limit first applied to a gap however new, and so a late client said `no_holder` as the last holders were leaving (seed 700769,
`--real-transport`). It now applies once the blocks have been in doubt for a second.

Of the fuzzer's seeds 700000..704000, five failed by a false or late notice and now none. Of 710000..711500 without gossip, three and now one. With
`--real-transport`, one before and four just after, of which that seed is mended. The others are in [K14b](k14b-hole-behind-a-full-downlink.md).

**Test.** `a_link_that_flaps_is_not_taken_for_a_hole`, `a_second_hole_among_many_holders_is_told_within_five_seconds` and
`so_is_a_first_one_to_a_client_that_is_short_of_cpu` in `crates/lab/tests/simulation/notices.rs`. They failed on 26, 30 and 28 seeds of 30, and pass
on all 40. Seeds 847, 5537, 6943 and 420345 pass. Seed 5720 is [K14b](k14b-hole-behind-a-full-downlink.md).

**Attacked.** On 16 fresh seeds each. One live holder among 15, 40 or 100 frozen ones was never called a hole. Cuts of other lengths gave no false notice, where 14 seeds had one. Over
paths of 500 ms a hole was [still told late](k14d-a-hole-among-distant-holders.md) on some seeds.

**Cost.** In a hole a client may dial twice as many holders as before. If one holder among dozens of silent ones is alive, and the budget does not
reach it by then, `no_holder` is said although it would answer.
