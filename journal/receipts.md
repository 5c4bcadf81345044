# Verifying by receipts: the ledger, the gate and disputes

**The problem.** Two pipelines make each token wait for the slower of two chains, and gain nothing from drafts. With one pipeline and a witness for each hop, nobody sends the client a second row to compare.
Something else must show that a token is right, and say who lied when it is not. A first form of that broke 51 promises in `liars.toml`, where two pipelines break none.

It was built behind `--strategy witnesses=true`, which the commands below name. [That switch is gone](one-pipeline.md), and so are the two pipelines.

## The rule

A *receipt* is a peer's word to the client: at this position, these blocks turned the inputs with this running hash into the outputs with that one. A *way* is a series of receipts from the hash of the
client's tokens, each beginning with the hash that the last ends in.

> A token is delivered only if no peer lies on every way to its row, and no boundary has been reached with two hashes.

**The argument.** An honest replica computes only on the inputs whose hash it names, and a block is a pure function. So an honest receipt that begins with the true hash ends with the true hash.
Some way avoids the one liar, and by induction along it the client's row has the true hash. A running hash covers all earlier rows, so a spoilt KV cache cannot hide. The tokens are true by induction over
the positions, since the client picks each from a row that has been confirmed by the time that the next is judged.

It rests on four things outside the ledger.

| | how it is kept |
| --- | --- |
| the hash that is confirmed is that of the row which the token was picked from | the gate notes it when it hands the row to the sampler, and takes nothing back while a pick is under way |
| a receipt is its peer's own | it comes over that peer's connection, for a replica that the client opened there |
| nobody finds other rows with a given hash | 128 bits of BLAKE3 |
| a sole holder's receipt needs no other only in blocks that the user has been told of | a receipt is exempt only if all its blocks are such, and the notice passes the gate |

`pipeline/ledger/tests.rs` tries every lie in a model of three blocks: all cuts of both chains, a liar in up to four replicas, each reader told what the liar likes, and any receipt late.
Of 1,103,200 runs that give the client a false row, one liar gets none confirmed. Two do only as a hop and its own witness. A separate enumeration in Python had found the same number of runs.

| weaker rule | placings of one liar that beat it | how |
| --- | --- | --- |
| each hop's output hash is its witness's | 20 | a hop sends false rows to the next hop and its witness, and reports its true hash |
| the witnesses' receipts link up, and hops send none | 9 | a hop that is also a later witness hides its own lie |

A receipt does not name the tokens' hash. A ring's wrong token shows as a wrong input at boundary 0. A recorded boundary is one more point on a way, so recordings, hidden states and scores need no rule of their own.

## The gate

Tokens are picked up to 31 ahead of the user, and taken back if a position is not confirmed. The session's clocks for notices, refusals and time-outs are the user's, and only the pipeline's polls go by the last pick.
So a wait at the gate is named by the same code as any other. The first form had notices of its own there, which knew nothing of holes, lacking holders or time-outs.

The first token, a caller's own choice, a tap and a row that is not finite are confirmed before they are used. A pick that fails is held like a token, or one false row could end a session.

## Disputes

The ledger keeps the last confirmed position too, and a replica that joins answers for it. That one rule replaces three mechanisms of two pipelines: a spoilt spare is outvoted at once with no third holder,
a replica that no taking back would cure is known and closed, and a sole holder's delivered tokens are contradicted in the same way as any others.

| the ledger says | the session |
| --- | --- |
| two peers differ | sets them the known-answer test, and calls a third replica of their blocks. With none, they compute again: at once, and then after 4, 16 and every 60 s |
| one is outvoted | bars it |
| a reader has had other rows than the settled ones, or than its source says | gives both a strike, and has them compute again |
| a replica has computed a row, and for 2 s sends no receipt | bars it |

A peer with two strikes is barred, as far as the swarm can spare it. So a single false row costs no replay, and a steady liar is gone after its second.

### What went wrong on the way

| what happened | why | now |
| --- | --- | --- |
| a third chain was replaced piece by piece, and never finished | each piece became a party as soon as its receipt linked | only receipts that lead to the two hashes are parties |
| with no third holder, nothing was repaired | the planner went on avoiding both parties | it avoids them only while the session waits for a third |
| a forged receipt stopped a session for good, with no dispute | between two pieces of a witness no second way settles the hash, so a false one looks like a late one | a reader whose source has spoken, and whom no way reaches, is misfed |
| a liar's tap kept the third from deciding, and the session waited for it | the third was there | only a third that has yet to speak is waited for |
| two honest holders were barred in turn, without rest | a spoilt reader blamed each | a reader that has not answered for the last confirmed position is closed, and barring a peer again is no new try |
| a session of `liars.toml` waited 19 s, with all its receipts sent | closing a liar's reader struck out the receipts of that peer in those blocks, and so those of its other replica | receipts are struck out by replica |
| an outvoted witness cost a replay of up to a page on every hop, and its conviction another | each verdict took the held tokens back | only its readers go back, unless a hop may have had false rows |
| the fuzzer showed a wrong token | its forger had repeated the hash of another liar, which is collusion | its worlds have no other liar |

## Sole holders

A sole holder computes a session once, so a request may fill its KV cache, and not half. Its hop is cut where its unverified blocks end. If a wider hop of its own loses a witness,
the peer is given a second replica of just those blocks, which the witness before it feeds.

A holder that comes back is a witness in the background. One that joins a holder which was always alone only stands by, as today: as a witness it could end a right answer by contradicting it.

## Figures

All are simulated, and each is one run.

```sh
relay lab run scenarios/liars.toml --simulate --set seed=7 --strategy witnesses=true
```

| `liars.toml`, seed 7 | broken promises | pause p99 | longest pause | pace p99 |
| --- | --- | --- | --- | --- |
| two pipelines, before the wider hash | 0 | 3.4 s | | |
| the first form of witnesses | 51 | 84 s | | |
| the ledger and the disputes above, with every verdict taking tokens back | 1 | 4.3 s | 15 s | 302 ms |
| taking none back for a witness's lie | 1 | 2.8 s | 19 s | 289 ms |
| striking out receipts by replica | 0 | 2.0 s | 3.0 s | 287 ms |

The planner of witnesses changed between these runs too, so no row is the gain of one change alone. Seed 7 was used for finding the bugs, and no other seed has been run.

The fuzzer has a *deceiver* in half of its seeds with liars: one peer that overhears everything, gives each reader other rows, picks wrong tokens, and forges or withholds receipts.
The other half have the spells and single lies that two pipelines meet.

| `relay lab fuzz --strategy witnesses=true --liars` | seeds | a wrong token | other failures |
| --- | --- | --- | --- |
| the last build | 10000..11200 | 0 | 9 |
| the same with `--where-possible --cache-ends --drafts` | 0..200 | 0 | 3 |
| earlier builds | 0..300, 1000..2000 | 0 | 10 |
| with `--where-possible`, `--drafts` or `--caller-chooses` | 750 | 0 | 4 |

That is 3,450 runs, where 20,000 were meant. Eight of the nine are false routes. The one that was traced came of a machine with a new key, which the check now counts as another peer: they have not been run since.
The ninth is a wait called `repairing` on a sound chain, not traced. Two pipelines were not run on these seeds. [Earlier](true-answers.md) they failed none of 500, and 2 of 1,500 with `--where-possible`, so witnesses are not yet shown to be as good.

In `strangers`, 3,400 further random worlds with one liar all ended well on an earlier build, half of them with false or missing receipts and half with sole holders.
As real processes, 19 of 21 Python tests of verifying, steering, recording and drafts passed with witnesses, on a starved machine. One counted no wrong draft, and `every_api_names_the_unverified_blocks_to_its_stock_client` failed and then did not end in 100 s. Neither was traced.

## What is open

- **Tokens come later after a loss.** Up to 31 that were held may still be confirmed, where two pipelines deliver five. An `unverified` notice may come as many tokens early.
- **A machine that comes back with a new key is a new peer.** Its receipts from before and after can confirm a held token between them. That is [two peers that collude](bugs/k1c-two-peers-collude.md), with no address to tell by.
- A witness of a request that records sends the client its recording too, which only its hashes need.
- Ordinary sessions still settle their disputes with sides.
