# N18. A stranger filled the disk through a peer's log

**Status:** fixed

**How it showed.** 25 MB of hellos that named another model made 150 MB of log in 4 s, under `--quiet`.

**Cause.** The whole name was logged, a connection could say hello any number of times, and nothing limited the rate of such warnings.

**Fix.** The name is cut to 60 characters, and a second hello ends the connection. Of the warnings that strangers can cause, for this or for a
malformed frame, a node logs ten and then one a minute, with the number left out.

**Test.** `a_second_hello_ends_the_connection` in `crates/net/src/node/tests/strangers.rs`, and `a_flood_of_warnings_is_cut_short_and_counted` in
`crates/net/src/wire/warnings.rs`.

**Attacked.** By reading the other warnings of the network's code. No stranger can repeat one at will.

**Cost.** None.
