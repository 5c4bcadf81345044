# A founder who started before her network, or by `--data` alone, stayed on loopback

**Status:** fixed

**Found by** an independent test of the network under faults, and one of restarts.

**How it showed.** She announced 127.0.0.1 and relayed for nobody. With `--data` alone no restart mended it, and a founder with `--announce` came back so with no fault at all.

**Cause.** A peer decided once, within a second, whether it had an address, and asked its router once. `swarm.json` kept only where it was dialed. If that could not be bound, the peer fell back on loopback and saved that.

**Fix.** A peer that listens on all interfaces always relays and watches its address, and takes the first that comes. It prints its invitation again, and asks a silent router until it answers.
`swarm.json` keeps `--listen` and `--announce` (`relay/src/serve/place.rs`). A peer whose one chosen address is missing waits for it, and says so: to listen everywhere instead could open a VPN's swarm to the internet.
An older `swarm.json` does not say what was chosen, so a private address is waited for, and a public one stands for all interfaces.

**Test.** The first four stories of `tests/test_comebacks.py`.

**Cost.** A peer whose router forwards no port searches for one every 30 s. `--port-mapping` is not kept in `--data`.
