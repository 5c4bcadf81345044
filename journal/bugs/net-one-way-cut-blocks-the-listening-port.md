# After a one-way cut, a relayed peer stayed out for another minute

**Status:** fixed

**Found by** an independent test of the network under faults.

**How it showed.** A session resumed 61 s after a cut of 20 s had healed.

**Cause.** A relay was dialed only from the listening port. A dial during the cut left half a connection with those ports, which blocked every later one until it was forgotten.

**Fix.** Once such a dial has timed out, the next gets a second one from a new port beside it, which carries the reservation and the circuits. The listening port goes on being dialed from, for hole punching.

**Test.** The second story of `tests/test_routers.py`.

**Cost.** A relay that is silent is dialed twice as often.
