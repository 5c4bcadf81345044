# `--data` forgot what a peer was to do on its local network

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A founder who came back by `--data` alone had no port forwarded, and `--nearby` did not find her. One who came back by `--invite --data` had the port opened that she had kept shut with `--no-port-mapping`.

**Cause.** The folder kept only `--listen` and `--announce`, and mDNS went by this run's `--listen` alone.

**Fix.** `swarm.json` keeps the three flags, which are recalled with `--listen`. A start that names a model recalls nothing about the router, since it may found another swarm.

**Test.** `data_alone_asks_of_the_local_network_what_it_last_did` in `tests/test_comebacks.py`.

**Cost.** To drop one of those flags takes its opposite, or `--listen`.
