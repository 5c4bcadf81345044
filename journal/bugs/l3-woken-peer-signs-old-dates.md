# L3. A peer that woke from a suspend could stay out of the DHT for good

**Status:** fixed

**How it showed.** Without gossip, every client was told that its blocks had no holder.

**Cause.** The dates that other nodes had reported were advanced by the monotonic clock, which stands still in a suspend. They outvoted the fresh
ones, so the peer signed its entries with the date of before.

**Fix.** A report is kept with both of the node's clocks. If they have drifted apart by over a minute, the next fresh report ends it. Until then it
stands, since the node's wall clock may merely have been set. An entry is now dated after its replicas have been dialed, so the first one after waking
is right.

**Test.** `what_it_heard_before_a_sleep_does_not_outvote_what_it_hears_after` in `crates/net/src/clock_offset.rs`.

**Attacked.** By reading, with dates at both ends of their range. Nothing was found.

**Cost.** One more signature for some announcements.
