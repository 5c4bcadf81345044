# Peers that share a full link keep it full

**Status:** open (other)

**Only** on slow machines or links.

**How it showed.** Among [2,100 peers on 30 machines](../ten-times.md#thirty-machines-again), one with 107 peers lost most of its CPU for a minute, and its tunnel filled. It went on retransmitting 30% of its segments for four minutes more,
with 104,000 sockets in `SYN_RECV`. Among 7,000 peers, a machine with 40 and a bootstrap node went the same way as the swarm started.
33 newcomers there were told `no_holder` after 4 s, and then served. That they had waited for that bootstrap node is a guess.

On five cores, 30 of 200 peers share a link that carries 2,000 packets a second, and need 1,800. After a cut of 3 s they offer 8,400, and 40 s later 24,000. Sessions move to other peers, and no promise is broken.

```sh
scripts/cut-region.py target/release/relay journal/sick-machine.toml --out run --cut sick=25..28 --settle-s 20 --packets-per-s 2000 -- --hashed
```

**Cause.** About half of the dials are gossip's, and the rest are beside silent connections, or repeats for messages that joined a dial late. A third of the packets are data sent again, and a quarter SYNs.
Each peer is a process that dials little, and as many dials come from the rest of the swarm. So [a rate for each process](../full-links.md) would not reach them.

**Tried.** One socket for a peer's dial in place of three: the storm grows to 8,400 packets a second and not 24,000, but still grows. Not tried: gossip that backs off from an address that is silent.

**Test.** `test_peers_do_not_keep_their_own_link_full` in `tests/test_cut.py`, expected to fail.

**Known issue.** Dozens of peers behind one link may keep it full once it has filled, and are then of little use.
