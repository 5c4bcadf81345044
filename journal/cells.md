# Cells: nothing grows with the swarm

**Problem.** Every node kept the whole swarm. At 700 peers a peer sent and received 73 kB/s of control traffic, nearly
all of it cards, and the busiest replica of the DHT's twelve shelves had 17 kB/s more. Both grow with the swarm, and a
view held 2,048 cards at most.

## Options

Only the last was built. The others fell by argument.

| a view is | against it |
| --- | --- |
| a random sample | no two peers balance the same set, so spans do not tile; each peer is known to clients all over |
| the 1,000 nearest ids | no two views agree, and news at a view's edge has few paths |
| the node's region | regions are nobody's to know, and of any size; a client needs the other regions for room |
| **the ids with the same first bits** | a cell's size swings between 512 and 1,024 as the swarm grows |

Ids are random, so each cell has its share of every region, class and client, and is a whole swarm. Placement, routing and
gossip did not change. Up to 1,024 peers there is one cell.

- **Depth** (`peer/border.rs`). A peer splits its cell above 1,024 members and merges below 384. In between it follows a
  partner, if its own count allows. Nobody needs the size of the swarm, and nothing breaks while peers disagree.
- **The way home** (`peer/guide.rs`). Each node keeps up to 8 signposts to each other cell, and refers a stranger there.
- **Foreigners** (`view/reach.rs`). A cell with under four holders of a block fetches some from others. A session that finds no
  holder asks up to 16 cells each second, and one that finds no room asks one. So a session lives while any holder does.
- **Shelves** are by cell, so each has as many writers and readers as before.

`--strategy cell_size=4` makes the fuzzer's small worlds split.

## Measured

`relay lab run scenarios/lanternfish-10x.toml --out DIR --simulate`, and `lanternfish.toml` as it is and at a tenth of its
counts. Single runs of seed 1, at db67de5 with the change of 7aad6d6. Pairs are the median / the busiest node. Ratios over the
targets of 1.1 and 1.5 are in bold. `scripts/plot-scale.py` draws [scale.jsonl](scale.jsonl).

| peers | 70 | 700 | 7,000 | 7,000 : 700 |
| --- | --- | --- | --- | --- |
| `pace`, p50 / p99 | 615 / 858 | 310 / 343 | 307 / 348 | 0.99 / 1.01 |
| `first_token`, p50 / p99 | 2,674 / 17,229 | 2,371 / 5,812 | 2,502 / 6,230 | 1.06 / 1.07 |
| `pick_chain`, p50 / p99 | 861 / 16,049 | 865 / 3,068 | 976 / 3,775 | 1.13 / 1.23 |
| a peer's control traffic, kB/s | 16.4 / 22.8 | 111 / 189 | 138 / 496 | 1.25 / **2.62** |
| the DHT's part of it, kB/s | 0.1 / 0.4 | 0.4 / 6.6 | 0.3 / 12.3 | 0.84 / **1.85** |
| a peer's connections | 132 / 161 | 196 / 867 | 215 / 988 | 1.10 / 1.14 |
| a peer's cards | 76 / 77 | 729 / 742 | 974 / 1,017 | 1.34 / 1.37 |
| a client's control traffic, kB/s | 0.8 / 7.0 | 4.4 / 17.0 | 5.7 / 23.1 | 1.29 / 1.36 |
| a client's connections | 49 / 74 | 58 / 478 | 63 / 627 | 1.09 / 1.31 |
| a client's cards | 77 / 78 | 728 / 740 | 940 / 1,011 | 1.29 / 1.37 |
| a bootstrap node's control traffic, kB/s | 19.5 / 20.0 | 352 / 394 | 486 / 502 | 1.38 / 1.27 |
| a bootstrap node's connections | 72 / 74 | 293 / 299 | 3,768 / 3,855 | 12.86 / 12.89 |

![Most costs rise by a quarter from 700 peers to 7,000; the busiest peer's traffic and the bootstrap nodes' connections rise more](../docs/scale.svg)

The large run kept every promise for 50,950 sessions and refused none. It took 39 minutes and 34 GB, on the four cores that a
busy machine left it, with huge pages. Most ratios are near 1.25 because a cell has 875 peers. `pick_chain` is virtual time, so
it leaves out the client's own computing. An earlier large run, before the seams and with the first wrong guess below, **broke one
promise**: a repair chose a peer that had just turned ten times slower, and one session waited 11.1 s.

- **The busiest peer misses its target.** The peer at the 99th percentile has 1.33 times the traffic, but a few have far more, and
  one of them was the same in both runs. Signposts were copies of copies, so the first peers to serve were probably named to most
  newcomers. Since 316dd9f they come from a cell's own members. On 2,000 peers in 8 cells, with many short sessions, that
  took the busiest from 82 to 69 kB/s beside a median of 30. **The large run has not been repeated with it.**
- The busiest replica of the DHT has twice as much, which fits a node that happens to keep more shelves. It is a tenth of a median
  peer's control traffic.
- At 70 peers 200 sessions are too many: chains cross regions, one peer is a sixth of a block's room, and 148 waits passed 10 s.
  [Small swarms](small-swarms.md) has the part of that which was our fault.
- At 2,100 peers, a few commits later, three cells had `pace_p99` 361 and `first_token_p99` 5,656, with no promise broken.

## At 100,000 peers

That is 14.3 times the above: 128 cells of 781, 430,000 clients and 286,000 sessions. A cell is no larger than at 7,000.

1. **The bootstrap nodes break first.** Each newcomer calls one, and its connection lingers a minute. They had 299 connections at
   700 peers and 3,855 at 7,000, or 0.56 more for each peer. That reaches a node's limit of 16,384 callers at 29,000 peers, and
   55,000 at 100,000. Twelve bootstrap nodes would do, as would hanging up after a referral. Their traffic is at most
   14.3 x 0.5 = 7 MB/s.
2. **A block that is rare everywhere.** All 286,000 sessions ask 16 cells every 0.9 s: 5 million questions a second, or 51 for each
   peer, and many need a dial. The first new holder is then called by 200,000 clients or so, twelve times its limit.
3. **Signposts thin out.** A node keeps 256 for 127 cells, so it has none for e^-2 = 13% of them, and that share of newcomers is
   referred twice. Its cards are 781 x 1.05 + 256 = 1,076, which is 1.47 times those at 700.
4. **The simulator** would need 14.3 x 34 = 490 GB, and 38 hours of CPU.

The DHT has 1,536 shelves of 65 cards, and a walk is one step longer. Ids allow 65,536 cells.

## Wrong guesses

- **That a foreigner is rare.** While 7,000 peers join in 20 s nobody serves yet, so every block was thin and every foreign card
  was let in, and then kept fresh for good. The median peer had 1,230 cards and the busiest 2,104, and one peer had 2,423
  connections, probably as everybody's foreigner. Foreigners are now counted against those that load too, and leave when not needed.
- **That a newcomer's cell is there.** When a whole cell had died, newcomers were referred to its dead for ever, and its hole
  stayed. The fuzzer found it. After 4 s a newcomer now joins through any cell.
- **That the DHT's load is its writes.** It was clients that read all twelve shelves because one peer had not answered.
  They now ask a second peer first, which took the busiest replica at 700 peers from 17 to 7 kB/s.
- **That the simulator could be had cheaper.** Its profile is flat. Skipping exits in routing by a lower bound saved nothing.
  Huge pages saved 18% of its CPU, but cost every peer 4 MB that were touched before `main` could turn them off.

## What it leaves

- Gossip is no cheaper than it was: a peer hears each card from three partners, and signatures have since made cards larger.
- `relay status` and the dashboard show the asker's cell.
- Each cell's coordinates drift on their own, so the distance to a foreigner is a guess.
- Ids are free, so an attacker can aim all of its own at one cell.
