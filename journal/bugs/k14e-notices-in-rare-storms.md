# K14e. A client that is short of CPU can say `no_holder` late, or for too long

**Status:** open (notices)

**Only** on slow machines or links.

**How it showed.** In 7 of the fuzzer's seeds `1000000..1020000`, and 11 of the next 20,000 with `--patient`. About half say `no_holder` over 5 s into a hole. Most
others say it while every block has a holder. Two say `repairing` of a chain that is sound.

**Cause.** Those seeds and ten more of `2100000..2120000` were traced. Seven causes are mended, and two are not.

| cause | seeds | fix |
| --- | --- | --- |
| A dead peer counted as answering, since rows of it seemed to reach its reader: a ring had run ahead, or a standby told of old rows. | 1007701, 1009337, 2102506 | Only an active hop's rows count, up to the session's length. |
| So did one that had come back for a moment, or whose last answers a cut had held up. | 5741, 2100810, 2101194 | A suspect counts as answering only if its answers were waiting in a queue already. |
| A late client's allowance for a dial outlasted the notice. | 1016505, 2106069, 2116900 | Once some blocks have gone unseen for 4.5 s, neither that nor the last few answers are waited for. |
| A silence that had just begun was dated from an older lack of proof. | 2105114, 2105684 | If its blocks were seen within 2.5 s and no other silence came before, it must last a second. |
| The last holders were given up as they were first asked, for a doubt about other blocks. | 2111491 | Those blocks themselves must have gone unseen for 2.5 s. |
| A sound chain's answers waited on the client's own downlink, which was called `repairing`. | 1012582 | That is a slow step, and `capacity` of all blocks. |
| Peers' figures said that no token could be in time, so none had a notice, although 180 had come. | 1017595 | Eight quick tokens in a row overrule the figures. |

Of the fresh seeds `2200000..2205000` one then had a false `no_holder`, as it had before (2201036, not traced). Of 2,500 each with `--patient`, with `--real-transport` and without gossip, none had a false or late notice.

What is left:

- A client whose timers are about 100 ms late gives each answer over a second more, and its budget allows eight dials and then one in 2 s. It may find a hole
  among a dozen holders, or one that moves, up to a second late (2112168, 1000987).
- In `hole-and-late-clients.toml` about one run in two hundred tells its hole late, by 40 and 112 ms in the two that were looked at. The test of its first 40 seeds so fails with `REDRAW=2`.
  `a_client_that_is_short_of_cpu_always_tells_a_hole_within_five_seconds` goes on to further seeds, and is expected to fail.
  Since [a late client dials less](../swamped-heals.md), one of about 1,200 seeds did. That is so rare that a change of the draws may leave none among the test's 2,960.
- Of 59 holders behind a cut, one outlives it, and gossip does not name it (2118552). The client asks four a second, so it goes on saying `no_holder` for up to 15 s.
- In 1017857 `no_holder` is still said 5 s after a long hole has ended. It was not traced.

Seven seeds of `3000000..3020000` were traced later. One cause is [P9p](p9p-a-bridge-sends-all-rows-again.md) (3005722). For the others no fix was written:

| seeds | what the trace shows |
| --- | --- |
| 3003206 | One of 38 holders is spared. The client has asked about two thirds of them when the notice is due, and not that one. |
| 3019128, 3019910 | A late client has long lacked a proof, and dates a new silence from then. Old suspects make up its misses, so it speaks as it first asks the live holders. |
| 3010832 | The route's holder of two blocks answers no question for 5.5 s during two long prefills. |
| 3018482 | 21 peers restart at once. The client keeps finding one more that may hold the block, and speaks 0.25 s late. |
| 3015012 | Answers wait on a downlink of 1 Mbit/s. A hedge is opened beside the sound chain, and the wait is called `repairing`. |

`flapping` had one too, on seed 1 at 2b14059b: a newcomer in Asia asked as one cut ended, and was told `no_holder` once, 1.8 s into the next. Its cause was not traced.

**Tried.** Paying for a late client's sample from the budget of last dials mended 2112168 and broke 2116900. Neither asking all suspects when a cut seems to end, nor
twice the dials while a hole is told, mended 2118552. None of the three was kept. Going by a session's mean pace, for 1017595, gave a healthy slow world a stall.

1016505 came back after a later redraw. Its client, half a second late, spent six of its eight dials on live holders of other blocks, and had asked only 5 of 15 frozen ones when the notice was due. So the sample now has dials of its own once
the others are used up (`Budget::take_sample_dial`). That leaves the last dials whole, and 2116900 still passes.

**Test.** `notices_are_true_and_in_time_in_every_storm` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail. Any change of the protocol redraws its storms, so it also runs a world
in which one of 300 holders is spared. That has a false `no_holder` on 9 of 20 seeds. What is mended has
`notices_are_true_and_in_time_where_holders_come_and_go` in `crates/lab/tests/simulation/notices.rs`, and a unit test each in `coverage/mod.rs` and `coverage/presence.rs`.

**Attacked.** Independently, only by the fresh seeds `3200000..3200900` with `--late`, which is where the cost below would show. None failed.
The two seeds that the expected failure gained were reviewed: none was taken out, its symptoms are the same, and each of the two fails by itself. So do 1000987 and 1017857, while 5741 and 8835 pass.

**Cost.** A client that is very late may say `no_holder` of blocks whose holders it has not heard for 4.5 s, although one is about to answer its dial.

**Known issue.** A client that is short of CPU may say `no_holder` up to a second late, or later if its dials take seconds. And if just one of dozens of silent holders comes back, it may go on saying so for some seconds.
