# A peer whose new address comes before its route is found only after 15 s

**Status:** fixed

**How it showed.** In the audit's `homes:901` a block's only holder got another address, and all 18 sessions waited up to 17 s, told `no_holder`. The usual pause is about 1 s.
Tried apart on a busy machine, it was 15.5 to 16.6 s after 4 of 27 such changes at 7f485e4, and after 2 of 27 at f9954d7d. If the route comes a second after the address, it happened on 6 of 6 runs.

**Cause.** By reading, not by a trace. The new address starts a probe (`net/src/reach/address_watch.rs`). With no route yet, its dial fails at once, and libp2p then forgets the only address that it has for the node
that was asked. So `verdict` (`net/src/reach/probe.rs`) can try nothing more, and waits out its `PATIENCE` of 15 s. No other probe starts meanwhile.

**Fix.** The asker is given its nodes' addresses again after a failed dial. It asks the same node again after 5 s, so the pause is about 6 s.

**Test.** `a_new_address_is_found_although_its_route_comes_later` in `tests/test_nat.py`.

**Attacked.** Not yet.

**Cost.** A node that is down is dialed up to three times in a probe, where it was once.
