# Deleting the cache lost a member's identity and totals

**Status:** fixed

**How it showed.** Found by reading the manual against the promises. It said that `~/.cache/relay` may be deleted at will, and also that an invited member's identity, port and totals are there.

**Cause.** A seat cannot be had again, but was kept as a cache.

**Fix.** Seats are in the state folder, beside founders' keys. One in the cache is moved there when its peer next starts.

**Test.** `tests/test_seats.py`, on an identity and totals that 9d86995d wrote.

**Cost.** A user whose state folder cannot be written keeps the seat in the cache. The history of `relay chat` stays there too, as the manual now says.
