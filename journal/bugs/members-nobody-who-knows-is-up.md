# A removed member is served while nobody who knows of it is up

**Status:** open (other)

**Found by** an independent test of the operator's tools.

**How it showed.** Eve was removed while she, Ada and Ben were off. The founder then went off, and those three came back. Eve got tokens, and her peer computed Ben's.

**Cause.** They cannot know. Take a second history, in which the founder removes nobody before she goes off. No message has left her machine since the three stopped, so their disks, and all that they hear,
are the same in both, byte for byte. Whatever they do in one, they do in the other. To shut Eve out is to serve nobody after any power cut until the founder is back.

**Tried.** Each rule moves the line between those two, and none removes it.

| rule | what it costs |
| --- | --- |
| wait for the founder, or for a lease of hers that is still running | the swarm needs her machine, and Eve is still served until the lease ends |
| wait for a majority of members, and let `remove` succeed only once a majority has it | most volunteers are off most of the time, so neither would often happen |
| wait for three witnesses, and not two | one more member who was away has the same effect |
| wait for one | Eve vouches for herself. That is why two members alone wait, unless told `--assume-current` |

[Two cases in which a node could have known](members-word-of-a-removal-is-not-awaited.md) are mended, and so is [one in which the founder's own peer could](members-sudo-hides-the-list.md).

**Test.** `test_a_member_who_was_removed_while_all_were_off_gets_no_token` in `tests/test_shut_out.py`, which is expected to fail.

**Cost.** None.

**Known issue.** Members who were off at a removal serve the removed member until they meet the founder's peer, or anybody else who knows. Leave the founder's peer running until the others have been up.
