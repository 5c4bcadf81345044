# Weights that pass through a relay slow its sessions

**Status:** open (other)

**Found by** an independent test of the operator's tools.

**How it showed.** At a relay with `--bandwidth 3`, a prompt through its guest took 15 s alone, and 45 s while a newcomer fetched weights.

**Cause.** The newcomer fetched from the guest, through a circuit. The relay's sockets showed whole chunks coming in from the guest and leaving at 155 kB/s, beside two streams of the session at 110 kB/s each. Only a giver holds weights back, under its own limit. A relay cannot see what a circuit carries.

**Tried.** Only measured. The caller could say in its request for a circuit that it is for weights, and the relay then wait for a spare uplink before each piece. Its downlink needs the same order.

**Test.** `a_session_goes_before_a_guest_s_weights_at_its_relay` in `tests/test_guests.py`, which is expected to fail.

**Cost.** None.

**Known issue.** At a relay with `--bandwidth`, weights that are fetched from one of its guests do not give way to sessions.
