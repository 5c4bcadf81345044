# A peer comes back with another clock or address

**Decision.** A peer that was thought dead is believed in person, whatever its advert's version. A reachable peer probes its own address
again when its interfaces change, or when a connection breaks and nobody calls.

One run each, on real processes in network namespaces, with a sole holder and a gateway under load:

| mishap | before | longest wait while every block was held |
| --- | --- | --- |
| back after 140 s with its clock an hour behind | the gateway ignored it | 0.2 s |
| a new IP address while it runs | it stayed unreachable | 2.6 s |
| a new IP address, and a restart just before or after | not measured | 0.5 s at most |

The tests are `…with_its_clock_set_back…` in `protocol/src/membership`, and `a_sole_holder_that_gets_another_address…` in `tests/test_nat.py`.

## The clock

Versions follow the wall clock, and a node remembers a dead peer's last version so that a replayed advert cannot revive it. A peer that hears a
higher version of its own continues from there, but a gateway never told it.

| option | against it |
| --- | --- |
| keep the version in `--data` | fails with an old or copied disk |
| forget dead peers after a while | the peer is ignored for that while |
| **ping the peer when an outdated advert of it turns up** | a replay costs a dial, so at most four a second are made |

The connection proves who answers, so a pong cannot be a replay. The node also shows the peer the higher version, so that one new advert
convinces everybody else.

## The address

The peer runs the same probe as at its start, which also finds a router's new public address. It asks the nodes that it joined by and three
recent acquaintances. A stranger could name any address, so it is believed only about one that the machine has.

**Wrong guess:** that announcing the new address is enough. Sessions then waited 14 s, which fits 8 s for the dead connection to time out
and 5 s for a dial to the old address. A node that is told another address for a connected peer now dials it at once, and drops the old
connection if the peer answers there.

## What it leaves

- A peer that was reachable and moves behind a router stays unreachable until it is restarted. So does one that was given `--announce`.
- A change of only the router's public address has not been tested.
