# The fuzzer draws every speed, and excuses a wait only by its cost

Each seed's world is now taken towards the extremes, and is held to every promise. A wait may pass the usual limit only up to twice
what a cold start costs in that world. [docs/LAB.md](../docs/LAB.md) says how to run it. At c8b8743, `relay lab fuzz --seeds 0..20000`
failed 659 seeds, or 3.3%. With the new control plane, at 01bc920, `--seeds 50000..100000` fails 247, or 0.5%, which
[failing-seeds.txt](failing-seeds.txt) lists. No token was wrong in any. But **20 of them leave a session stuck** after the storm, such as 75744,
87505 and 91750, which all have clients with 0.5 Mbit/s up and 1 down. Some seeds below 50,000 ran so long that the runs were given up.
The table is of the old control plane.

| symptom | seeds | as in |
| --- | --- | --- |
| promise 4: a notice that is missing, late or false | 277 | `no_holder` while every block has a holder in reach |
| promise 3: a wait that the world's costs do not excuse | 221 | a repair of 24 s, where a cold start takes under 5 |
| promise 4: a lasting hole not called `no_holder` | 141 | every peer has vanished, and the user is told `capacity` |
| a refusal without a cause | 140 | a prefill is begun, and then refused as "full" |
| a false route | 59 | a dead peer is named, while tokens come through the old one |
| promise 5: a starving session is overtaken | 7 | |
| stuck after the storm | 6 | seed 7319: a prefill that costs 1,500 s is still going after 31,000 s |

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
longer excuse a session that distance keeps from finishing, which only two seeds of 100,000 needed. 200 extreme seeds are held to right
tokens and to coverage. Neither is yet held to the symptoms that the protocol is known to have.
