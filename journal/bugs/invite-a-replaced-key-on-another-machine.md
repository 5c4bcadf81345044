# A replaced key still works on the founder's other machines

**Status:** open (other)

**Found by** an independent test of the operator's tools.

**How it showed.** A founder shut Eve out by deleting her key, and founded the swarm again. Her laptop still had the old invitation, and sent a prompt to Eve's peer.
So did the founder's own machine, when she had deleted the key's whole folder and not yet founded again.

**Cause.** Neither can tell that history from one in which the old swarm must go on.

- The laptop finds that the invitation's address is silent, or does not take its key. So it does if the founder is off, or has given that port to a second swarm, and friends must then go on without her.
  An invitation with one key names no founder, so nothing that answers there could show that it is hers.
- A folder that is gone was perhaps moved, or is on a disk that is lost or not mounted. A founder must then be able to use her swarm, and to come back by a friend's invitation.

**Tried.** On paper only. A founder's peer could answer a question in the clear about the hashes of its retired keys. That needs a second handshake on the port of a private swarm, which today shows a scanner nothing,
and helps only while she is up at her old address. [Members](../members.md) are the design in which shutting out is signed, and reaches every machine.

**Test.** `test_a_replaced_key_is_refused_on_the_founder_s_other_machine` in `tests/test_shut_out.py`, which is expected to fail.

**Cost.** None.

**Known issue.** Only the machine on which you delete a swarm's key knows that you have, and only while the key's folder stays or once you have founded again. Replace the invitation on your other machines yourself, or found the swarm with `--members`.
