# The lab on several machines

**Problem.** On one machine every packet crosses loopback, and every delay is the lab's own arithmetic. That
hides real handshakes, retransmission, slow start, and clocks that disagree.

## Choices

- **Every host draws the whole world and keeps a share** (`world/share.rs`). One director that commands
  agents would have kept the world identical, but its commands would cross the very network that is being
  cut, and pausing its machine would stop the world. The price is in [docs/HOSTS.md](../docs/HOSTS.md).
- **Stamps count from the write.** Wall clocks agree to tens of milliseconds, and the shortest flight is 10.
  So between hosts a packet says how long it would still wait on its uplink, and the receiver counts from
  when it reads it. A process therefore may not nap through arrivals, as it does on one machine.
- **A host's own pulses say when it was paused or off.** The operator's times would be those of the order,
  not of the effect. A cut cannot be seen from one side, so that is the operator's to state.
