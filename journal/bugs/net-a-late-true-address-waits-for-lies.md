# A true address that was named late in a dial waited for every later lie

**Status:** fixed

**How it showed.** Found by attacking [the fix for false addresses](net-a-false-address-blocks-a-dial.md). An honest message came 3 s into a dial to a false address, and a second lie after it. The true address was dialed
only when that had failed too. With more lies that is up to 15 s after the first.

**Cause.** Such an address is put off until the dial under way has failed. But a failure no longer counted while another dial was under way.

**Fix.** It is dialed at the first failure.

**Test.** `a_true_address_that_is_named_late_in_a_dial_waits_for_that_dial_and_for_no_later_lie` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** The true address was named in 16 orders with silent addresses, closed ports, silent relays and used-up dials. In 14 the message came within 2 s. In two
[a later relay put it off](net-a-late-true-address-waits-for-relays.md).

**Cost.** An address that is named late may be dialed once more.
