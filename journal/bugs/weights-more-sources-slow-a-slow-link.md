# On a slow link, the more peers had the weights, the longer a fetch took

**Status:** fixed

**Found by** an independent test of peers behind routers.

**How it showed.** With `--bandwidth 1` and 40 sources, a peer had none of its 11 MB after 300 s, and its link had carried 43 MB.

**Cause.** A fetch doubled its sources, up to 64, whenever no whole chunk had come for 4 s. Its own slow link causes that, and more sources made it worse. Idle ones fetched the same chunks again, and starved calls timed out.

**Fix.** A fetch counts bytes, and keeps added sources only if more then come (`weights/pace.rs`). Otherwise, or at the limit of `--bandwidth`, its link is full: it goes back to fewer sources, and no chunk comes twice. A call also ends once its chunk has come from another.
A fixed rate above which no source is added was rejected: 64 sources that drip give as much as a link of 1 Mbit/s. Keeping parts of chunks would need a new request on the wire, and a part cannot be checked.
With 40 sources, 11 MB now take 111 to 123 s under `--bandwidth 1`, against 92 s from one source. On a link of 4 Mbit/s, 31.5 MB take 81 s against 77 s, and on one of 1 Mbit/s, 7.4 MB take 104 s against 70 s.

**Test.** `a_slow_link_carries_little_but_the_weights_however_many_peers_have_them` in `tests/test_without_founder.py`, and those in `crates/net/src/weights/pace.rs`.

**Cost.** Slow sources are doubled every 8 s, not every 4 s, unless they only trickle. On a full link a trial wastes about 4 s of it, at last every two minutes. Below 0.13 Mbit/s a link is still taken for slow sources, unless `--bandwidth` names it.
