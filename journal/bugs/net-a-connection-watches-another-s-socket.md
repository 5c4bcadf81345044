# A connection watched another's socket, and a holder whose link comes and goes counted as away

**Status:** fixed

**Found by** the audit's world `two_holders`, which broke promise 86 in one run of seven on a busy machine.

**How it showed.** A block went unverified although its second holder was never out of reach for 3 s. That did not recur in 12 runs. A world of ten such faults in a row, on full cores, showed it three times in 100 faults.

**Cause.** There were two.

- A new client's socket connected just as the link went down, so the cut fell in its handshake. Further sockets were tried only until one had connected, and TCP's own retransmissions missed the next spell of 0.7 s.
- Sockets were matched to connections by the other side's address. When two dials to one node ended together, as they do when a link comes back, the first connection got the second's socket and the second got none.
  The first then looked acknowledged through the next cut, and nothing was dialed beside it. That befell 45 of the 1,088 connections that clients dialed to a node to which they had one already.
  The logs of the two breaches show such a pair at the heal before, and no dial in time. They do not show the sockets, so this is an inference.

**Fix.** A dial whose handshake has taken a second is begun again beside it. Sockets are matched in the order in which their handshakes end.
The first alone left two breaches in 70 faults.

**Wrong guesses.** That the census counts silence wrongly, and that spells of under a third of a second were to blame. The shortest spell here is 0.7 s.

**Test.** `a_dial_that_is_cut_off_in_its_handshake_is_begun_again` and `of_two_dials_to_one_address_each_connection_has_its_own_socket` in `crates/net/src/transport/tests.rs`.

**Cost.** A node that takes over a second to shake hands gets a second handshake, within the dialer's limit of 32 further sockets. Only Linux is asked what was acknowledged, and the simulator models neither change.
By reading, a cut that falls between the handshake and the first answer is still noticed only at the next question.
