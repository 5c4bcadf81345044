# The fuzzer draws every speed, and excuses a wait only by its cost

Each seed's world is now taken towards the extremes, and is held to every promise. A wait may pass the usual limit only up to twice
what a cold start costs in that world. [docs/LAB.md](../docs/LAB.md) says how to run it. At 6d5efae, `relay lab fuzz --seeds 400000..430000`, which were fresh, fails
**37 seeds, or 0.12%**. At bd0ada5 the first 10,000 of them fail 14, against 11 then.
Nine of the 14 were not among the 37. Four of them are [mended](#a-second-round-of-causes), and 400756, 401592, 403894, 404252 and 407324 are not. No token was wrong, and no session failed or stuck. The goal of a million seeds
without a failure has not been reached. The old control plane, at c8b8743, failed 3.3% of seeds 0 to 20,000, and the new one, at 01bc920, 247 of seeds 50,000 to 100,000.
At 1d520ab four of those 37 still failed, and ten of `0..10000`, where cd07f71 had 14. At 75f3700 it was three, and 21. At c586f49 it was three, and ten.
4fe21244 also failed 4062 and 5758, which failed before [five fixes that have since been undone](audit.md#five-fixes-that-were-undone). Nine of those 13 are refusals in mid-prefill, two long waits, one a false `no_holder`, and one a newcomer that went first.
With taps and copies, at 31e4ad4f, it was three, and 13. Of the 13, six were refusals in mid-prefill, three [first tokens after a hole](bugs/a-hole-ends-a-long-prefill.md),
two long waits, and two false or late notices.

[failing-seeds.txt](failing-seeds.txt) is of b8b3ca6f, where only those 16 and `0..2000` were run. Three of the 16 still fail, and one of the 2,000: two long waits and two needless refusals, not traced.
Changes to the protocol since then have redrawn the storms.

**On fresh seeds 75f3700 has fewer false notices than 8729bcd, but more failures in all,** because of [prompts that are refused in mid-prefill](bugs/admission-prefills-begun-in-vain.md).
In none of these was a token wrong, and no session failed or stuck.

| build | seeds | needless refusal | false or late notice | long wait | overtaken | false route |
| --- | --- | --- | --- | --- | --- | --- |
| 8729bcd | `1000000..1020000` | 7 | 17 | 3 | 1 | 0 |
| 75f3700 | the same | 30 | 7 | 4 | 0 | 1 |
| 75f3700 | `1020000..1040000 --patient` | 27 | 11 | 2 | 3 | 0 |
| 75f3700 | `1040000..1045000 --real-transport` | 8 | 2 | 1 | 0 | 0 |
| 75f3700 | `1045000..1050000`, without gossip | 10 | 4 | 2 | 0 | 0 |
| 7f485e4 | `3100000..3120000` | 12 | 1 | 3 | 1 | 3 |
| c586f49 | the same | 12 | 1 | 3 | 1 | 0 |
| c586f49 | `3120000..3140000 --patient` | 15 | 3 | 1 | 4 | 0 |
| c586f49 | `3140000..3145000 --real-transport` | 8 | 1 | 0 | 0 | 0 |
| c586f49 | `3145000..3150000`, without gossip | 0 | 2 | 2 | 3 | 0 |

So c586f49 fails 16 of 20,000 fresh seeds, 22 of 20,000 with `--patient`, 9 of 5,000 with the real transport and 7 of 5,000 without gossip. The goal was none.
Of 7f485e4's three false routes, one was [the protocol's](bugs/k1e-a-replay-s-last-step-runs-over.md) and two were [the checker's](bugs/lab-rows-offered-count-as-taken.md).

The next table is of seeds 50,000 to 100,000, which were used to find causes.

| symptom | of those 247, at 4600bb0 | of all 50,000, at 022614d | what is left |
| --- | --- | --- | --- |
| stuck after the storm | 17 | 0 | |
| a refusal after the prefill had begun | 49 | 25 | a short prompt that still queues at 28 s. Seeing it through would break the 30 s instead |
| a lasting hole not called `no_holder` | 21 | 10 | a dead holder's last answers arrive as a cut heals, or rows fill a thin downlink |
| a wait that the world's costs do not excuse | 22 | 6 | mostly a step of a second on a peer that has become 10 or 100 times slower |
| a false route | 27 | 6 | those that were traced are the judge's: a first hop had run ahead in the ring that it left |
| a first token too late | 18 | 5 | a long prefill begins again after a hole, or a thin client sends a long prompt |
| a starving session is overtaken | 0 | 3 | mostly verified sessions, as a second holder returns |
| `repairing` of a sound chain | 19 | 2 | |
| `no_holder` without a hole | 16 | 1 | |
| a wait with no notice | 26 | 0 | |

The 247 were used to find causes, so the range is not wholly fresh. Fresh ranges gave 0.06% to 0.17% on the way. With `--liars --late --real-transport
--caller-chooses` together, 3 of seeds 50,000 to 53,000 failed, somewhat earlier.

A seed may have several symptoms. The list is of that commit: any change to the protocol reshuffles which seeds fail, so it is
empty only once the whole range passes.

## The problem

The old worlds had steps of 0.5 to 4 ms, prompts of 300 tokens at most, and good links. So they could not show what `cpus.toml` and
`friends.toml` show. Every wait of over 10 s and every hole told late was excused, so a repair of a minute passed. So did a swarm that
refused every session.

## What excuses a wait

| rule | a repair of 60 s in an ordinary world | a slow world | |
| --- | --- | --- | --- |
| every long wait is excused | passes | passes | the old default |
| none is | fails | fails, whatever the design | the old `--all-promises` |
| only if a strict lower bound on any design is over the limit | fails | fails wherever the bound is just under the limit | not built |
| **up to twice a cold start** | fails | can be kept | chosen |

A strict lower bound is of little use. A design that keeps a hot twin of every hop pauses for one step, so the bound would excuse almost
no replay. And a bound of 9.9 s would demand a design that notices a vanished peer in 0.1 s. So the fuzzer does the sum that the authors
of `cpus.toml` and `friends.toml` did by hand for `resume_s`, but for each wait (`fuzz/allowance.rs`). **This is not a proof that no
design could have been in time.** It is the cost of the plainest design, with the slowest peer that served, and a factor of two. Of the
software's choices it reads the length of the chain and, for a first token, the peers that the chain lost and the time under `capacity`.

In 4,000 seeds, on the protocol of 3dbab79, 123 had a wait that broke promise 3 as the page states it. The rule excused all such waits
in 77 of them.

Two things have since been added. A batch that begins in a slow spell may hold up to 2 s of the prefills and replays that are under way on that peer,
where it was priced at one position. And a first token gets another cold start for each liar that its chains meet, as for each lost peer. A first version of the
former counted all open sessions, and would have excused a session that stuck after any spell.

## What it found in the new control plane

| cause | showed as |
| --- | --- |
| The answer to an older spec was taken for a report, and brought a new spec. The two chased each other, and a thin uplink carried nothing else. | stuck sessions, most needless refusals, and runs that took very long |
| A verified session searched only the blocks that it lacked, and so never learned that it could share the holders out anew. | stuck |
| A pipeline that had been refused 48 times stopped asking, although its session could no longer be refused. | stuck |
| A chain passed one peer twice, which refused the second hop for the first one's queue. | stuck |
| Holes were proved, with time-outs that a freeze could stretch. [stalls.md](stalls.md) has the new rule. | late and untrue notices |
| Each wake-up handed an uplink 2 ms of rows, however late timers fired. | replays at a few percent of the link |
| A prefill that came two rows at a time passed for decode steps, and queued without limit on the uplink. | answers 3 s late |
| A full downlink counted three times in a deadline, and a freeze could be a peer's first round trip. | dead peers unsuspected for 13 to 35 s |
| A hedge passed over peers that had been silent, or had refused a standby. | long waits behind a stuck batch |
| A prefill waited for a gap between steps that a ring on one peer never leaves. | late first tokens |

## A second round of causes

After these fixes, seeds 500000..532750, which were fresh, fail **32, or 0.10%**. That range was not run before them, and the gain from 0.14% is within chance.
Of the 32, 28 fail without the fixes too. Eleven are refusals after the prefill had begun, six a false `no_holder`, six long waits and four false routes.

| cause | seeds |
| --- | --- |
| A standby's refusal that came during a repair kept the only holder out for 12 s. | 411893 |
| Each of a herd passed the prefills before it, and a peer that was stuck in a batch quoted no queue. | 406577, 401885 |
| A newcomer was let in with seconds left, just before the repairs that follow a hole. | 406463, 409022, 413790, 427417, 429042, 423421 |
| A first token starved as a repair but asked as a prefill, so no peer believed it. | 409007 |
| Answers that a cut had held up, and a peer whose connection had broken, counted as still answering. | 591, 412122, 426341, 427166 |
| A suspect's new advert brought no probe, and a leaving peer was taken to be gone. | 407344, 2563 |

Traced, and left:

- The budget asks unlikely holders one by one, so one is always awaited (420345, 428541). Not waiting for them brought a false `no_holder` in 511547.
  The figures above were taken with that rule, which was then left out.
- A client that is late at every wake-up excuses nearly all its time, and so misses nobody (400756), or has too few dials (413524). Excusing
  half as much mended the first, but risks a false `no_holder` on real machines.
- A repair tries one frozen neighbour after another, while a far holder answers (428790). Charging each the time-out that it may cost mended that seed, but
  no smaller world showed a gain.
- A batch that begins in a short slow spell holds its peer long after it. Refusals and a standby's wait behind it are counted against the protocol (418710, 403322).
- A hop that returns after a cut brings tokens that it computed behind a first hop which the new route does not name (417215).

## Keeping it cheap

A world's cost is guessed before it is run. One that costs ten times the budget is drawn a tenth as often, and a swarm that is very fast
gets a shorter storm. Of those 4,000 seeds:

| | seeds |
| --- | --- |
| a step under 0.1 ms; 10 ms or more | 960; 955 |
| a median prompt of 1,000 or more; of 8,000 or more | 633; 112 |
| steps over 10 ms and prompts over 2,000 together | 96 |
| 2 or 3 peers; 40 or more | 1,330; 242 |
| a thin client link | 1,210 |

The 20,000 seeds took 52 ms of CPU each, in a release build on a heavily loaded machine. A million would take 14 hours of one core.
The profile is flat, with no function over 5%.

## Wrong guesses

- We expected the extreme worlds to fail most seeds. They failed 3%, because the commonest failure was invisible: a long prompt was
  computed for 28 s and then refused, which the page allows. 324 of the 4,000 seeds had a refusal after 25 s, and 3 were flagged. Hence the
  rule that a session may not be refused once a chain that stays sound has begun its prefill. It flagged 98.
- The route check first flagged 40 of those seeds. In 24 it was wrong: what a cut holds back arrives as the cut heals, not a flight later.
  Of the other 16, seven were verified sessions, whose named chain may be far ahead of its witness. Both now have a test.

## The tests

The storms that the tests ran before are unchanged, as `--ordinary`: the same seeds and worlds, and all that they were held to. They no
longer excuse a session that distance keeps from finishing, which only two seeds of 100,000 needed. 200 extreme seeds are held to every
promise, and five worlds in which sessions once stuck must end.
