# An upgraded peer of a quantised swarm was told false remedies, or served a swarm of its own

**Status:** fixed

**Found by** an independent test of rolling upgrades.

**How it showed.** One peer of a swarm of 9e0cf4a4 was upgraded. With the founder up it was told to delete `swarm.json`, and then to leave out a `--model` that it had not been given.
With the founder off it served beside the old peers, and never met them.

**Cause.** A new revision of the arithmetic changes a model's id and not the wire, so it was reported as another model. And what remembered peers answered was dropped unless it was a welcome.

**Fix.** The same weights under another id have an error of their own, which finds both revisions and says who must upgrade. It ends a node whose remembered peers give only that answer, or speak another wire.
A founder goes on, since somebody must be first. So does a public swarm's peer with `--data`, or any stranger whom it remembers could end it. Both warn.

**Test.** `an_upgraded_peer_is_told_who_must_upgrade_by_a_node_that_it_names_or_remembers_and_the_founder_goes_first` in `crates/relay/tests/swarm/other_releases.rs`.

**Cost.** With the founder off, the first friend to upgrade can start only once no old peer that it remembers is up. A client of 9e0cf4a4 still asks an upgraded founder for a new invitation.
