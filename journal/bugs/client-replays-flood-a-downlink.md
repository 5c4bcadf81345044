# Clients' own replays flooded a peer's downlink

**Status:** fixed

**How it showed.** In [W2b](w2b-the-room-that-is-left-is-in-scraps.md)'s burst, 35 prompts come within 5 s, and clients' uplinks are ten times the peers' downlinks. With no fault at all, sessions waited up to 13 s,
and one was told `no_holder`.

**Cause.** A reader shares its downlink by naming a rate in each subscription. A client that replays its saved inputs has no subscription, and sent at the peer's whole advertised downlink.
Two such replays and the other streams put 250 Mbit/s on a link of 100. Specs and steps then queued for up to 5 s, so other clients suspected the peer, and flooded the next one.

**Fix.** Each status names the client's share, and the peer sends one unasked when that changes (`Replica::ration_client` in `protocol/src/server/replica/inputs.rs`). A peer could hold a session up by naming a tiny share.
So it answers for the rows that a share holds back, beyond the queue that it has quoted, as it does where another peer is the sender.

| the burst, seeds 1 to 16, of which seed 2 was traced | waits over 2 / 5 / 10 s | the longest, s | refused of 560 |
| --- | --- | --- | --- |
| before | 278 / 41 / 2 | 12.9 | 291 |
| after | 0 / 0 / 0 | 1.6 | 195 |

**Test.** `so_they_have_where_sessions_came_all_at_once_or_differ_in_length` in `crates/lab/tests/simulation/admission.rs`, and in `crates/protocol/tests/strangers`
`clients_that_replay_their_own_rows_share_the_downlink_and_are_told_when_their_shares_change` and `a_client_keeps_to_its_share_of_a_downlink_and_leaves_a_peer_that_names_a_tiny_one_without_a_queue`.

**Attacked.** Not independently.

**Cost.** One byte in each status. A replay that has a downlink to itself takes 77% of it, as a peer's does. Bridges still keep to no share.
