# A founder moved into a tunnel, or stayed off IPv6

**Status:** fixed

**Found by** an independent test of [an earlier fix](net-a-founder-keeps-her-first-network.md).

**How it showed.** A tunnel came up with 198.18.0.1, and she invited friends to that. And on `[::]`, a private IPv4 address that came first stayed in her invitation when a global IPv6 one followed.

**Cause.** Any public address counted as wider than any private one, and none of another version did.

**Fix.** An address is wider if it is better in one of three ways and worse in none: public, outside a tunnel, and IPv6. She changes the version only before another machine has called.

**Test.** `a_founder_stays_out_of_a_tunnel_whose_address_looks_public` and the story after it, in `tests/test_comebacks.py`.

**Cost.** A true public address that comes late by a tunnel needs `--announce`.
