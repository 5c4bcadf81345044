# An announced name was looked up only once

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A founder's router got another address, and her dynamic name followed. She went on announcing the old address, so her blocks had no holder.

**Cause.** `--announce` was turned into an address as the flags were read.

**Fix.** The name is looked up every 5 s. The peer moves once two lookups in a row lack its address and agree on another.

**Test.** `a_public_founder_follows_the_name_that_she_announces` in `tests/test_comebacks.py`.

**Cost.** Those lookups.
