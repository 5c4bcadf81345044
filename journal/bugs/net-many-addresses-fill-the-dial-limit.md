# Some 64 addresses could keep a peer from dialing for anybody

**Status:** fixed

**How it showed.** By reading [S13](s13-pending-dials.md), and then in a test: after one address had asked for 600 dials and others for eight each, an honest client's dial was refused.

**Cause.** Beyond the limit each address got eight dials, but only until there were twice as many in all.

**Fix.** Every address gets its eight, up to 16,384 dials. The files are guarded in the transport: beyond 2,048 dials under way, or a quarter of the files, the oldest is cut short.
An honest dial is over long before it is the oldest. During such a flood a dial that fails counts for its full 5 s, so that it cannot be asked for again at once.

**Test.** `hundreds_of_addresses_neither_take_a_peer_s_files_nor_keep_it_from_dialing_for_another` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** A stranger who had used up its dials could have others' messages dropped: see `net-a-refused-circuit-drops-others-messages.md`. The cutting short of dials was only read.

**Cost.** A node's own dials count towards the 2,048 too. About 200 addresses that ask at one moment can cut short the honest dials of that moment, once in 5 s, and 2,000 can still fill the count.
With a limit of 4,096 files the first takes 64.
