# Long conversations were shed for a reserve that other holders had

**Status:** fixed

**How it showed.** In `agents` with its three busiest peers lost at 400 s, fewer tokens came than at 9d86995d, and the slowest turns were slower.

**Cause.** [An earlier fix](admission-follow-ups-take-the-room-for-repairs.md) made each follow-up leave its peer's share of the room for a loss, there 7 to 8% of the KV cache in place of 4%. Conversations grow, and the
peers on fibre are the full ones, so on four seeds a follow-up was refused 262 times, against 114 with the old rule. Each then computed its 40,000 positions again, often behind a thin uplink.
That gained nothing: the holders on cable were half empty, and a session takes as much room on one holder as on another.

**Fix.** Where the other holders have the room for a loss, a follow-up may again fill all but 4% (`are_ample` in `protocol/src/server/places.rs`). That had been turned down because follow-ups may come to all holders at once,
before any advert shows it. So a peer now takes each of the others to have filled as much since its advert as it has itself.

| that world, simulated, means of seeds 1 to 9 | tokens a second | `pace_p99`, ms | broken promises in all |
| --- | --- | --- | --- |
| 9d86995d | 157 | 223 | 23 |
| before | 155 | 282 | 21 |
| after | 158 | 261 | 18 |

On the four seeds on which both were run, the scores are those of taking the earlier fix back, to the last digit.

A second world has 16 agents whose turns add a median of 2,500 tokens (`sigma = 0.7`, at most 10,000). It warms up for 150 s, has a tail of 60, and loses its three busiest peers at 280 s.

| seeds 1 to 3 and 11 to 22; seeds 23 to 38 | tokens a second | median `pace_p99`, ms | broken promises in all |
| --- | --- | --- | --- |
| 9d86995d | 116.8; 118.7 | 321; 319 | 29; 38 |
| before, on the first seeds alone | 113.3 | 449 | 46 |
| after | 116.6; 116.0 | 341; 437 | 44; 54 |

**What is left.** So this world still breaks about 1.5 times as many promises as at 9d86995d, and that cause was not found. On 28 seeds, waits of over 10 s after a peer went down were 59 against 34, and after a freeze 16 against 19.
The share of hops that have copies is the same, 83%. Taking back six later changes together left the count as it was on twelve seeds: taps for rare spans, the price of a loss, slowed peers in the draw, refused standbys, lone halves, and a
follow-up's old chain. A seed breaks 0 to 12, so each step of a bisection needs about thirty.

**Test.** `so_it_may_the_rest_where_other_holders_have_room_unless_all_may_be_filling_at_once` in `protocol/src/server/admission.rs`.

**Cost.** If the others fill up during such a turn, the room for a loss is short until that turn ends.
