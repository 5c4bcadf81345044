# A stranger can delay a client by telling it that honest peers are down

**Status:** open (strangers)

**Found by** an independent test of the core, with a mock peer.

**How it showed.** The mock's unasked `SyncReply` reported honest peers as down, and sessions waited for up to 9 s, on busy cores.

**Cause.** `Discovery` drops the reports in gossip because anybody can send that, but does not note whom it has asked for a sync.

**Tried.** Nothing yet. A liar that does get asked can do the same, so such a note would only raise the price.

**Test.** `a_sync_that_nobody_asked_for_reports_nobody_down` in `crates/protocol/src/membership/discovery/tests.rs`, expected to fail.

**Known issue.** A stranger that a client has dialed can tell it that honest peers are down, which delays its sessions by seconds. That leaves no block unverified.
