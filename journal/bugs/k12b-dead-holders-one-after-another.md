# K12b. A repair tried dead holders one after another

**Status:** fixed

**How it showed.** Twenty fast holders vanish together, and thirty slow ones are left. Sessions waited up to 11.8 s, on 5 of 40 seeds. With six slow ones
and a longer path it was up to 19 s.

**Cause.** Each plan chose the next fast holder, and each cost a dial's time-out. The roll call (`client/coverage/roll_call.rs`) stops asking once any holder
of the blocks answers, so a live but slower holder hid that the others were dead.

**Fix.** Once a replacement has proved dead too, the client pings all holders of its blocks that it has not heard from during this wait, the fastest
first (`Shared::probe_unheard_holders`). Those that are dead then miss their deadlines together. The pings draw on the budget for dials that are not
urgent, and skip peers that seem to be beyond a cut. The longest wait of the same 40 seeds is now 7.1 s.

**Test.** `a_repair_does_not_try_dead_holders_one_after_another` in `crates/lab/tests/simulation/waits.rs`.

**Attacked.** Independently, on twelve fresh seeds each, before and after. With 40 dead holders and 4 live ones, 3 long waits became none, and so did 3 with
60 dead ones behind one client. With `real_transport` the test's own world went from 19 to 4, of up to 11.4 s: that was mended in [K12d](k12d-a-repair-waits-out-a-dial.md).

**Cost.** Up to 16 dials at once from a client that has lost two peers for the same blocks. In `row-of-dead-peers.toml`, where round trips vary by 100%, one seed
of 240 now has a false `no_holder` of half a second, against none: eight holders had missed while the one live holder's answer was still on its way.
