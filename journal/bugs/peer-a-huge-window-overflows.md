# A client's huge window overflowed a peer's sum

**Status:** fixed

**Found by** an independent test of the core, with well-formed messages to real peers.

**How it showed.** A spec with a window of 2^32 - 1, and then one draft, ended a peer that was built with overflow checks. In a release build the sum wraps.

**Cause.** Only one of the window's three readers held it to `WIDEST_WINDOW`. A spec's other numbers are bounded when it arrives, and so are those of a status.

**Fix.** All three read `Replica::window`.

**Test.** `a_window_beyond_the_widest_counts_as_the_widest` in `crates/protocol/tests/strangers/aborts.rs`.

**Cost.** None. Our clients ask for at most half of the widest.
