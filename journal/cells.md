# Cells: nothing grows with the swarm

> The design stays, but its files and words changed with [control-plane.md](control-plane.md): a cell is now a *shard*, and `cell_size` is `shard_size`.
> Commit 30e4102 holds the code that is described and measured here.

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
counts (with one peer to vanish). Single runs of seed 1, at 4d647ec. Pairs are the median / the busiest node. Ratios over 1.1 for
pace and first token, and 1.5 for the rest, are in bold. `scripts/plot-scale.py` draws [scale.jsonl](scale.jsonl).

| peers | 70 | 700 | 7,000 | 7,000 : 700 |
| --- | --- | --- | --- | --- |
| `pace`, p50 / p99 | 611 / 874 | 308 / 349 | 302 / 346 | 0.98 / 0.99 |
| `first_token`, p50 / p99 | 2,723 / 17,359 | 2,292 / 6,319 | 2,352 / 6,263 | 1.03 / 0.99 |
| `pick_chain`, p50 / p99 | 725 / 10,805 | 710 / 2,637 | 734 / 2,996 | 1.03 / 1.14 |
| a peer's control traffic, kB/s | 15.8 / 22.8 | 109 / 196 | 137 / 251 | 1.25 / 1.28 |
| the DHT's part of it, kB/s | 0.1 / 0.4 | 0.4 / 5.7 | 0.3 / 10.7 | 0.87 / **1.88** |
| a peer's connections | 138 / 169 | 199 / 583 | 217 / 813 | 1.09 / 1.39 |
| a peer's cards | 76 / 77 | 728 / 742 | 973 / 1,017 | 1.34 / 1.37 |
| a client's control traffic, kB/s | 0.8 / 7.0 | 4.0 / 15.4 | 5.2 / 20.6 | 1.32 / 1.34 |
| a client's connections | 53 / 73 | 56 / 471 | 55 / 603 | 0.98 / 1.28 |
| a client's cards | 76 / 78 | 728 / 741 | 933 / 1,016 | 1.28 / 1.37 |
| a bootstrap node's control traffic, kB/s | 20.2 / 21.8 | 362 / 367 | 476 / 478 | 1.31 / 1.30 |
| a bootstrap node's connections | 70 / 73 | 279 / 286 | 3,699 / 3,814 | **13.26** / **13.34** |

![Most costs rise by a quarter from 700 peers to 7,000; only the bootstrap nodes' connections rise much more](scale.svg)

The large run kept every promise for 51,562 sessions, refused none, and met every target; the bootstrap nodes have none. It took
32 minutes and 37 GB on six shared cores, with huge pages from its 55th second on. Most ratios are near 1.25 because a cell has 875
peers. `pick_chain` is virtual time, so it leaves out the client's own computing. The very first large run, before the seams and with
the first wrong guess below, **broke one promise**: a repair chose a peer that had just turned ten times slower, and one session
waited 11.1 s.

- A second large run, at 5a3371d with the change of 939e671, also kept every promise: `pace_p99` 346, `first_token_p99` 6,451, and
  253 kB/s and 736 connections at the busiest peer.
- A third, at cef64d8, kept every promise too: `pace_p99` 340 against 344 at 700 peers, and `first_token_p99` 6,553 against 6,729. Its
  busiest peer had 278 kB/s, which is **1.52** times the small run's, and the DHT's part was **2.6** times. The rest stayed within 1.4.
  It took 47 minutes on a shared machine.
- A fourth, at fafe70d, kept every promise: `pace_p99` 341 against 348. Its busiest peer had 1.47 times the small run's traffic, and
  **2.1** times in the DHT.
- **The busiest peer once missed its target**, with 496 kB/s against 189, or 2.62 times (db67de5 with the change of 7aad6d6).
  Signposts were copies of copies, so a few peers were named to most newcomers. Since 316dd9f they come from a cell's own members.
  That alone took the busiest from 82 to 69 kB/s on 2,000 peers in 8 cells; the large run has all changes since.
- The DHT's part, taken alone, rises more at the busiest replica, where it is a twelfth of a median peer's control traffic. A shelf's
  readers and its cards both grow with the cell, which makes 1.25 x 1.25 = 1.56, and some node keeps one shelf more than the others.
  Those nodes' whole traffic is within the target.
- At 70 peers 200 sessions are too many, and **promises are broken**: chains cross regions, one peer is a sixth of a block's room,
  109 waits passed 10 s, and `existing_first` failed once. [Small swarms](small-swarms.md) has the part of that
  which was our fault, and what was changed after these runs.
- At 2,100 peers, soon after db67de5, three cells had `pace_p99` 361 and `first_token_p99` 5,656, with no promise broken.

## At 100,000 peers

That is 14.3 times the above: 128 cells of 781, 430,000 clients and 286,000 sessions. A cell is no larger than at 7,000.

1. **The bootstrap nodes break first.** Each newcomer calls one, and its connection lingered a minute: they had 286 connections at
   700 peers and 3,814 at 7,000. Since 939e671 a caller hangs up soon after a referral, which left 1,765, or 0.23 more for each peer.
   If all of that grows on, it reaches a node's limit of 16,384 callers at 69,000 peers (it was 29,000), and 24,000 at 100,000. Five
   bootstrap nodes would do. Their traffic is at most 14.3 x 0.5 = 7 MB/s.
2. **A block that is rare everywhere.** All 286,000 sessions ask 16 cells every 0.9 s: 5 million questions a second, or 51 for each
   peer, and many need a dial. The first new holder is then called by 200,000 clients or so, twelve times its limit.
3. **Signposts thin out.** A node keeps 256 for 127 cells, so it has none for e^-2 = 13% of them, and that share of newcomers is
   referred twice. Its cards are 781 x 1.05 + 256 = 1,076, which is 1.47 times those at 700.
4. **The simulator** would need 14.3 x 37 = 530 GB, and 36 hours of CPU.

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
  Huge pages had saved 18% of its CPU, but cost every peer 4 MB. They matter more at 7,000 peers: turned on in the middle of a run, they
  took a simulated second from 9 s to 5. So the simulator alone now grows its heap in them (`relay/src/lab/heap.rs`).

## What it leaves

- Gossip is no cheaper than it was: a peer hears each card from three partners, and signatures have since made cards larger.
- `relay status` and the dashboard show the asker's cell.
- Each cell's coordinates drift on their own, so the distance to a foreigner is a guess.
- Ids are free, so an attacker can aim all of its own at one cell.
