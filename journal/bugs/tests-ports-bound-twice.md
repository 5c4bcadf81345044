# Five tests freed a port and bound it again, so another test could take it

**Status:** fixed

**How it showed.** By reading; it was never seen to fail. `an_unreachable_address_is_named`, `restart_the_only_holder` and three tests in `restarts.rs`
let the system choose a node's port, kill the node, and then need that port again.

**Cause.** The system hands out the same ports to every node that asks for a free one, and to every dial. Other tests start hundreds of both meanwhile.

**Fix.** These nodes listen on a `Port` of the harness. It lies below the range that systems hand out, and a UDP socket of the same number keeps other tests off it,
in other processes too. The restarts that must remember their address still get no `--listen`. `lab_hosts.rs` needed nothing: its port 19000 is below that range, on addresses of its own.

**Test.** `a_reserved_port_is_free_and_is_given_to_nobody_else` in `crates/relay/tests/swarm/harness/port.rs`.

**Cost.** None.
