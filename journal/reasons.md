# Telling a user the truth about a wait

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** The [audit](audit.md) failed four rounds on untrue `no_holder`, and 145 of 20,000 fuzzed seeds broke
promise 3 or 4. The reason was worked out from cards, rumours of silence and a list of peers just found dead, with one
more case for each finding. Any stale card turned `no_holder` back into `repairing`.

## The rule

A block is held if a holder of it has answered in the last 2.5 s. If none has, all that are known are called, and after
1.5 s more it has no holder (`session/roll.rs`). Cards only say whom to call.

- A refusal says `no_holder` only if the client is in touch: some other machine answers, and any cut is long enough
  past for TCP to have recovered (`client/touch.rs`). Otherwise it waits, or says `unreachable`.
- `capacity` is said when all holders that answer have no room, or when the chain is whole, every hop answers and the
  token still does not come. Only compute or links can then be lacking. A chain with nothing to repair says so after
  4.5 s, where it used to say `repairing`; a replay says so after 7 s.
- `status` asks a peer that only the DHT knows whether it lives (`client/census.rs`).

| evidence for a holder; failures in 20,000 seeds | untrue `no_holder` | a hole told late, or unsaid |
| --- | --- | --- |
| cards that are not marked silent | 12 | 98 |
| any answer in the last 2.5 s | 1 | 128 |
| the same, forgotten when the connection breaks (chosen) | 0 | 49 |

Not built: dating an answer by its question. It would stop old answers from counting when a cut heals. But a client
whose answers all come 3 s late would then say `no_holder` of a sound swarm, which is likelier and worse.

## What else was wrong

- **A gateway heard itself.** It runs a member of the swarm in its own process, which answered all through a cut. That
  was the audit's finding 2. Two fixes, this rule among them, had gone by it, and the simulator has no such member.
- **TCP backs off**, which the simulator leaves out and the audit's cut of 8 s hid. Two peers and a client in network
  namespaces, one of them cut off; seconds from the cut's end to the next token:

  | cut | before | with `TCP_USER_TIMEOUT` of 8 s |
  | --- | --- | --- |
  | 8 s | 5.3 | 0.7 |
  | 14 s | 13.3 | 1.1 |
  | 30 s | 25.5 | 1.2 |

  So the promise of 10 s was broken by longer cuts wherever packets are really dropped. Only Linux has the fix. `tests/test_nat.py` holds it.
- A peer said that it was slow only after three batches, and at 100 times slower one can take 10 s. It now says so of
  one that sticks for 1.5 s.
- A peer that moved into a hole took newcomers before those who waited, if it loaded at once (one seed in 100,000).
- **The time in a cut counted as time of replay.** A replay is called `capacity` once the wait is 7 s old, so after a cut
  of 8 s any replay of over 2 s was. That fits the audit's seventh round, whose notices came 2.0 s after a whole route, or
  with a chain that started afresh. The 7 s now count from the end of the cut or hole. And for 5 s after a cut, one full
  holder proves nothing while others are still silent. A simulation test holds the first; the audit's eighth round saw neither.
- **A holder was called 0.4 s before the verdict** (seed 76280). The last holders that the client knew had left, and its
  question about their blocks waited a second for its turn. The first question about missing blocks now goes at once,
  and a holder that is heard of late gets up to 0.4 s more.
- **A race against a late hop was called a repair** (seed 51265). The client's own uplink was a second behind, so each hop in
  turn was suspected and cleared. While every hop of the reported route still answers, nothing is now said until 4.5 s,
  and then `capacity`.

## Which blocks a stall names

A sound chain that crawls was told `capacity` for the hop that had the step at that moment. The audit found 35 stalls that so blamed healthy
peers: the step had sat for 4 s at a crowded one, and was on its way again. Saying nothing of a hop that has only just got the step would
leave such waits without a true reason. So a session now follows a late step, and names where it stayed longest (fafe70d). The next audit found none.

## The fuzzer

This was so until [fuzzer.md](fuzzer.md): its worlds of then are now `--ordinary`, and `--all-promises` is gone. It held every seed to all six promises, but for two limits that a world can force: waits of over 10 s, and a hole
told after 5 s. `--all-promises` adds those. At 24af9a8:

| `relay lab fuzz --seeds` | fail |
| --- | --- |
| `0..100000` | 1 |
| `0..100000 --all-promises` | 266 |
| `0..10000 --all-promises` | 23 |

The one is seed 51265, without chunking: a session said `repairing` of a chain that stayed the same, apparently while
it raced a hop that was only late. No token of any seed was wrong, and no session was stuck. Of the 23:

- 7 wait for over 10 s while, for part of that time, every holder of some block is slowed. There is no other peer to go to.
- 5 have one short hole end after another has begun, so that no one block lacks a holder for 5 s. A client cannot yet
  be sure of either.
- 11 hear old answers from a peer that was cut off or frozen, and that cannot be reached when they arrive. These could
  be kept, at the price named above.

Of the first 300 seeds, 141 have a slow peer, 129 one that leaves, 187 a cut, 107 a `no_holder`, 27 a `capacity` and 31
a `busy`. Each of the five recoveries gets 55 to 68.

With the fixes above for seeds 76280 and 51265, `0..100000` failed none. That was the change of 7b7d39f on top of 26aafbf.
`--all-promises` is no better: the first of the two fixes left the same 14 of 6,000 seeds failing.

**Its limit of 300 s was wrong for `path=client`.** Seeds 63605 and 97309 have four hops 205 ms from the client, with
jitter of 100% and no nearer chain. A token's round trips take 1.23 s, and they ask for over 260. A session that is
open at the limit now passes only on that path, with no stall or change of chain for 100 tokens, and with 90% of that
time on the wires (`fuzz/distance.rs`, at 30e4102).
