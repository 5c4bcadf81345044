# Friends who gave no `--data` could lose each other while the founder was off

**Status:** fixed

**How it showed.** The README's three friends were played through every order of going and coming back. In 36 of the 123 stories that were run, a member's
`relay serve INVITATION` ended with "cannot join by this invitation". Either he was the first back after all had gone, or the one friend who was up had
restarted while he was away.

**Cause.** Without `--data` a member took a new identity and a new port at each start, so what the others remembered of him was dead. And he gave up if nobody answered.

**Fix.** A peer that joins by a private swarm's invitation takes a *seat*: a locked folder in the cache with its identity and its port (`relay/src/serve/seat.rs`).
From a seat that it has used before, it waits for its swarm as a peer with `--data` does. A seat that cannot be read or written stops nobody.

**Test.** `three_friends_go_and_come_back_in_every_order` in `crates/relay/tests/three_friends.rs` plays the 38 orders in which each friend goes at most once, with
crashes and with Ctrl-C, and the eight shortest with sleep, for three ways of sharing the blocks. It takes 165 s on two cores.
`a_member_s_peers_each_come_back_as_themselves_and_a_damaged_seat_stops_none` is in `crates/relay/tests/swarm/friends.rs`.

**Attacked.** Six peers that started at once took six seats. Two that were killed in mid-answer came back five times with each other's seats, and the answer was exact; twice timed, it went on within
0.5 s of their serving. A seat whose port was taken, and a cache that was deleted under a running peer, stopped nobody.

**Cost.** A member who has been shut out is no longer ended with an error: his peer keeps trying, and says that the invitation may have been replaced. A cloned
cache is found out like a cloned `--data`. A member whose port was taken meanwhile is still lost to a friend who was away, until the founder is back.
