# With the founder gone, a peer with a forwarded port was lost when its router got another address

**Status:** fixed

**Found by** an independent test of the network under faults.

**How it showed.** Sessions got `no_holder`, still after 500 s.

**Cause.** Only a named node is believed about a new address. Strangers saw the peer at the new one, and nothing followed from that.

**Fix.** If all who answer a round of probes see its router at another address, a peer takes a relay, as it would at a start among strangers. It still announces no address on a stranger's word, and [a founder](k4-public-founder-s-router.md) is not moved.

**Test.** The first story of `tests/test_routers.py`.

**Cost.** While its named nodes are silent, liars can put such a peer behind a relay if no honest node is among those asked. It stays relayed until a trusted node answers.
