# A holder whose link comes and goes still counted as away

**Status:** fixed

**Found by** the audit's world `two_holders`, which broke promise 86 in one run of seven on a busy machine.

**How it showed.** A block went unverified although its second holder was never out of reach for 3 s. That did not recur in 12 runs. A world of ten such faults in a row, on full cores, showed it about once in 30 faults.

**Cause.** Mainly, a client kept its old connection if anything had come in on it, and left the new one unused. The answer then came up to 0.77 s later (35 cases), where a new connection brought it within 10 ms (269 cases).
The link is up for as little as 0.7 s. Two smaller faults were found first:

- In one breach a cut began just as a new client dialed, and so fell in its handshake. Further sockets were tried only until one had connected.
- Sockets were matched to connections by the other side's address. When two dials to one node ended together, the first connection watched the second's socket, and the second had none.
  That befell 45 of the 1,088 connections that clients dialed to a node to which they had one already.

**Fix.** A client keeps the old connection only if a ping has been answered on it. A dial whose handshake has taken a second is begun again beside it. Sockets are matched in the order in which their handshakes end.

| fixes | faults | clients that fell back wrongly |
| --- | --- | --- |
| none | 30 | 1 |
| the handshake | 70 | 2 |
| and the sockets, on busier cores | 90 | 4 |
| all three | 100 | 0 |

**Wrong guesses.** That the census counts silence wrongly, and that spells of under a third of a second were to blame. Most breaches ended with two old connections, which was read as the mix-up of sockets. The second was the unused one.

**Test.** `and_so_it_does_if_the_old_one_has_brought_only_other_messages` in `crates/net/src/node/tests/silent.rs`. `a_dial_that_is_cut_off_in_its_handshake_is_begun_again` and
`of_two_dials_to_one_address_each_connection_has_its_own_socket` in `crates/net/src/transport/tests.rs`.

**Cost.** A client replaces a few more connections after a cut. A node that takes over a second to shake hands gets a second handshake, within the dialer's limit of 32 further sockets. The simulator models none of this.
By reading, a cut that falls between the handshake and the first answer is still noticed only at the next question.
