# A true address that was named late in a dial waited for every false relay

**Status:** fixed

**How it showed.** Found by attacking [the fix for later lies](net-a-late-true-address-waits-for-lies.md). With a silent relay as the later lie, the honest message took 5 s instead of 2. By reading, ever new relays
could put it off for as long as the stranger's dials lasted.

**Cause.** No failure counted while the node was being sought through any relay.

**Fix.** An address that has been put off is dialed as soon as a relay is named or a dial fails, also while a relay is being tried.

**Test.** `nor_does_it_wait_for_a_false_relay` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** One break: [a relay that never answers](net-a-stalling-relay-holds-a-dial.md) put the true address off for good.

**Cost.** Such an address may be dialed once more.
