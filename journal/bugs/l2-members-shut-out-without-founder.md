# L2. While the founder was off, members were shut out of a whole swarm

**Status:** fixed

**How it showed.** `generate`, `chat` and `status` said that the invitation may have been replaced: to a friend with `--data`, to one whose own peer was the
only one left, and to one who only chats.

**Cause.** Clients read only the cache. A peer with `--data` did not write to it, no peer saved its own address, and clients saved nothing.

**Fix.** Every peer keeps the cache up to date for the node that it joins by and for the invitation that it prints, and leaves its own local address there.
`chat`, `generate` and `status` save the swarm and the peers that they have heard of.

**Test.** `members_get_answers_while_the_founder_is_off` and `a_member_whose_peer_has_met_only_the_founder_gets_answers_from_it` in
`crates/relay/tests/swarm/friends.rs`.

**Attacked.** [Every order of going and coming back](commands-members-come-back-as-strangers.md) was played. That found members who lost each other, [a lone peer that loaded nothing](commands-a-lone-peer-loads-nothing.md),
and [a founder who goes after her greeting](commands-founder-goes-after-her-greeting.md).

**Cost.** A manifest and up to 64 addresses in the cache for each swarm that a client has used. They are written after the answer.
