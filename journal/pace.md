# The fast peers' room goes to those who are behind

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** Rigs hold a little over half of all hops, and a chain of them is some 80 ms faster than one of desktops.
Who got them was luck, and it is the unluckiest 1% that count. A session had counted as behind only against its own
first chain, so one that began badly never did.

**Chosen.** Cards give each peer's hops and steps a second, and their ratio over the swarm is the usual pace. A session
that is heading for 13% over it looks for a better chain every few seconds, takes a gain of 7%, and may use a little of
the headroom. One that is ahead needs a gain of 20%.

| `lanternfish.toml`, simulated, seed 1, before ef878b2 | p50 | `pace_p99` |
| --- | --- | --- |
| against its own first chain | 308 | 359 |
| behind from 4% over the usual | 309 | 347 |
| from 8% | 310 | 344 |
| **from 13%** | 308 | 340 |

More moving does not help: each move is some 500 rows through the very peers that are busiest.

**Headroom follows the crowd.** A rig that keeps 15% back for repairs is wasted while desktops stand half empty, so a
peer keeps 4% until the holders of its blocks fill up. That was worth about 3 ms. Its cost shows in `overload.md`.

With no churn at all the older design gave 288 / 328, and with churn 321 / 377. Only 4 ms of that difference was time in
repairs. The rest was worse chains afterwards, and the bulk of moving back, which is what `herds.md`'s going back saves.
