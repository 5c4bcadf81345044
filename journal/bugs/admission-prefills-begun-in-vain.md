# A prompt can be refused at 28 s with most of its prefill done

**Status:** open (admission)

**How it showed.** [P7's fix](p7-k15-w6-late-first-tokens.md) brought it. Of the fuzzer's seeds `0..10000`, 15 now fail with `needless_refusal`, where one did.
Nearly all have prompts that are forecast at 4 to 10 s, on peers or links that several such prompts share. Some were 85% done.

**Cause.** Seventeen seeds were traced, and most had more than one of these.

- A peer lets a prompt join a queue of twice its own length, whatever time the session has lost. A prompt of 9.8 s that had waited 6 s joined one of 18 s (3386).
- No quote counted the prompt's own work, which takes two to five times as long beside other sessions' steps on a slow peer (2540, 9739).
- Shorter prompts that came later went first (9004, 3224).
- A prefill was in no uplink's queue until its reader had subscribed, so those that came together did not see each other (3059).
- Repairs, and long prompts that have become as urgent, came later and went first (4268, 8179).

**Tried.** The first four are mended. A newcomer whose hops have all been granted adds up the time that it has lost, their longest queue, and its own work beside their sessions
(`protocol/src/client/pipeline/late_start.rs`). If that, with half as much again of the last two, passes 28 s, it treats the worst hop as a refusal, and shows no route. Prefills of 1 to 10 s keep their order, except that
a client has one turn in each round (`scheduler.rs`). And a prefill counts in the uplink's statuses from its grant.

| prefills begun in vain | before | after |
| --- | --- | --- |
| seeds that show it, of the 1,325 worlds in `1100000..1120000` with prompts of some seconds | 18 | 4 |
| the same with `--patient`, of the 1,358 in `1120000..1140000` | 17 | 0 |
| seeds that show it, of all in `1100000..1110000` | 13 | 6 |
| sessions, in 20 seeds of the tests' `queued-prompts.toml` | 77 | 0 |
| sessions, in 20 seeds of `prefills.toml` | 43 | 1 |

The last cause cannot be mended. In the expected failure's world a prompt of 8 s is let in on an idle peer. Then another peer crashes, and three answers need 8 s of replay each, on that peer. They go
first, so the prompt cannot end before 32 s, and it must be answered or refused in 30. Only keeping every peer idle enough for all the replays that a loss might bring would avoid that.
A client's own thin uplink, shared by several long prompts, is not counted either (416333), nor a batch that began in a slow spell (418710), nor a link that a peer's advert overstates.

**Test.** `a_prompt_that_cannot_be_in_time_is_refused_before_it_is_begun` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail. For what is mended,
`prompts_that_a_queue_would_make_late_are_refused_before_they_have_a_chain` in `crates/lab/tests/simulation/admission.rs`.

**Attacked.** Independently, on 20 fresh seeds each. With prompts of mixed lengths, refusals went from 389 to 404 of 800, and at a lighter load from 38 to 26 of 160. `cpus` and `friends` refused
nobody on three seeds. But in [P3b](p3b-overlapping-spans.md)'s slow world with only seven requests, four of them at once, they rose from 28 to 62 of 140. On one seed an idle swarm served one of those four.

**Cost.** Some prompts are refused that would just have been in time. In those 1,325 worlds, with the other changes to admission, 7,774 sessions were served where 7,867 had been, and 4,930 refused where 4,834 had been.
In `queued-prompts.toml` 101 were served where 79 had been. A prompt of a second or two can wait behind a longer one that it used to pass.

**Known issue.** If a failure brings other sessions' repairs to its peers, or busy peers overstate their links, a request can be refused as `busy` after 28 s, although its prompt had been begun.
