# A full swarm refuses early, and newcomers first

**Decision.** A prompt's deadline follows from the best holders, and no chain is begun that would miss it. Quotes are kept true: a busy peer waits for a prompt that queues upstream, and a newcomer that
would be late gives up all its grants. Conversations go before newcomers, and a follow-up waits for the peer that has its history.

## The problem

In full, verified swarms 25 to 80 first tokens a run came after 30 s, and conversations had half to two thirds of their unverified output. Three faults fed each other:
[short prompts passed for long](bugs/admission-a-full-swarm-makes-a-short-prompt-long.md), [quotes were false](bugs/admission-queued-prompts-pass-for-hoarders.md), and
[follow-ups lost their replicas](bugs/admission-conversations-are-refused-before-newcomers.md) or [their whole cache](bugs/admission-a-refusal-deletes-a-conversation-s-cache.md).

## The worlds

All are simulated and verified, with the real transport, drafts and churn. Each figure is one run, and runs differ by about 5%.

| world | peers | load |
| --- | --- | --- |
| *chats* | 47 rigs, desktops and laptops, for 32 blocks | 80 conversations behind 60 prefixes of 2,048 tokens. Unverified, 420 tokens a second |
| *one-offs* | the same | 60 slots with no turns, so a refused prompt never comes back |
| *longer* | the same | 36 such slots, with prefixes of 4,096 |
| *agents* | 49 for 24 blocks, of which 19 have fibre | 26 conversations that grow from 12,000 tokens to 30,000. Unverified, 432 |

| late first tokens / refused / tokens a second | before, on seeds 1 to 3 | after, on seeds 11 and 12 |
| --- | --- | --- |
| *chats* | 52 / 105 / 201, 24 / 35 / 285, 55 / 73 / 251 | 0 / 12 / 348, 0 / 14 / 365 |
| *one-offs* | 30 / 76 / 111, 48 / 72 / 117, 68 / 44 / 130 | 0 / 36 / 159, 0 / 43 / 162 |
| *agents* | 33 / 117 / 234, 35 / 46 / 237, 32 / 26 / 241 | 0 / 55 / 316, 0 / 44 / 312 |
| agents with 48 blocks, one seed | 42 / 74 / 159 | 0 / 105 / 220 |

| the same, on seed 11 | before | after |
| --- | --- | --- |
| *longer* | 79 / 9 / 65 | 0 / 140 / 72 |
| *chats* on peers that compute two to five times more slowly, with 36 slots | 18 / 0 / 153 | 0 / 13 / 154 |
| *agents* with uplinks half as fast, before grants were given up | 25 / 10 / 172 | 0 / 24 / 214 |
| *one-offs* unverified, with 120 slots | 16 / 30 / 260 | 0 / 22 / 271 |

## What each change gained

A prefill that was *thrown away* was begun, and refused at 28 s.

| *one-offs*, seed 1 | tokens a second | late | refused | thrown away |
| --- | --- | --- | --- | --- |
| before | 111 | 30 | 76 | |
| the deadline, and a refusal keeps the cache | 55 | 0 | 216 | 159 |
| that, and a backlog of 4 s at most, and no prompt becomes a repair | 105 | 0 | 203 | 95 |
| the deadline, and peers believe everybody | 127 | 0 | 79 | 54 |
| the deadline, and every promise lapses 22 s later | 138 | 0 | 76 | 24 |
| that, and a backlog of 4 s at most | 141 | 0 | 283 | 9 |
| that lapse, and half of a chain's queues add up | 24 | 0 | 628 | 0 |
| **the deadline, and promises lapse later only on busy peers** | 134 | 0 | 84 | 23 |
| **all the changes** | 171 | 0 | 57 | |

**The wrong guess was that queues add up.** They seemed to because a prompt that had lapsed lost its turn at each hop. While it keeps its place, all peers serve prompts in about the same order, and the longest queue is what counts.

*Longer* was made to test that, and broke it. With true quotes the swarm stood nearly idle, since thirty newcomers each held most of a chain, and saw the others' promises as queues.

| *longer*, seed 11 | tokens a second | late | refused | thrown away |
| --- | --- | --- | --- | --- |
| before | 65 | 79 | 9 | |
| all but giving up grants | 41 | 0 | 235 | 71 |
| or only prompts of half the compute are due | 69 | 36 | 126 | |
| or peers believe everybody | 32 | 0 | 343 | 4 |
| or a promise that is not believed is still quoted its queue | 40 | 0 | 234 | 56 |
| grants are given up once they have been held for 0.5 s | 82 | 0 | 115 | 25 |
| **they are given up at once** | 92 | 0 | 100 | 10 |

The last row also had the quote of the fifth, which was not kept: no peer became wary any more.

| *chats*, seed 1, with the deadline and the later lapse | tokens a second | follow-ups that kept all replicas | that were refused |
| --- | --- | --- | --- |
| nothing more | 296 | 42% | 30 |
| a follow-up waits for its peer and passes the backlog, which is 4 s for newcomers | 314 | 59% | 38 |
| that, and it may fill the reserve | 327 | 69% | 2 |
| in place of that, newcomers leave awaited turns their room after a refusal | 334 | 71% | 6 |

Filling the reserve would undo [an earlier fix](bugs/admission-follow-ups-take-the-room-for-repairs.md). Always leaving awaited turns their room gave 336, but would keep a lone user out behind finished conversations.
The backlog of 4 s gained nothing beside the last row's rule, and tripled the refusals of *one-offs*.

## Tried, and not kept

| | |
| --- | --- |
| A peer's load stands in for a missing quote | 147 for 134 in *one-offs*, but `friends-defaults` refused 12% for 7% |
| Witnesses pay for the room that they take, or for a fast uplink | 274 to 299 in *agents*, against 300 without |
| The deadline counts only rows | Where one step takes 5 s, a healthy swarm refused prompts of 50 rows |
| Every peer extends the lapse by its whole busy share | It changed calm swarms too, and a cut between distant peers was called `capacity` on one seed in 70 |

## What it costs

- `friends-defaults` refuses 3 to 7% where it refused 0 to 3%, for the same output. Those prompts take under 10 s on its best holders, and many were probably late before.
  Beside the other changes of its day, second spares among them, three seeds refused 8, 10 and 14%, at 26 to 31 tokens a second. Which change adds that was not traced.
  So a prompt's compute now counts twice towards its deadline. In an earlier form that refused 0 to 3% there, and left *longer* 36 late first tokens. The first two tables are from before that.
- The unverified *one-offs* had 3 long waits before, and 4, 8 and 10 in three forms of these changes. That was not traced.
- Adverts are believed. Strangers who claim great speed and no room can have prompts refused that only slow peers would take.

## What is left

- *Agents* is short of places and not of order. Late in a run about 14 holders of the first blocks fit four histories each, and 26 verified sessions need 52. Most refusals there are still of follow-ups.
- Some prompts are still refused at 28 s. Of twelve that were read, four had moved to another hop half way, and most others had a witness behind a laptop's uplink.
- Waits after the first token are not mended.
