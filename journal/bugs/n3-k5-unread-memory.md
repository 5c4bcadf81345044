# N3, K5. One address took a peer's memory without limit

**Status:** fixed

**How it showed.** 200 connections with unfinished DHT requests held 1,745 MB, and 1,200 that had each sent one large frame and one more byte held
1,241 MB. Heaps under 64 KiB were not counted, which allowed 1 GiB more. At the limit, the connection that grew last was dropped, which was the honest
one.

**Cause.** We counted the lengths of some of our own buffers. We did not count their capacity, Noise's buffers, unsent frames, what libp2p keeps for
each stream, or Kademlia's requests and answers. A queued frame of 5 bytes took 512. Frames that were half read were counted only every 5 s, and those
that waited for a dial never.

**Fix.** One `Budget` of 256 MiB counts the capacity of every buffer in Noise and yamux, circuits included, and 16 KiB for each stream after a
connection's first. The address that holds most loses its largest connection, whose buffers are freed at once. Drained buffers shrink, and a
handshake's records may have 2 KiB. We answer DHT requests ourselves (`dht/serve.rs`): a request has 2 KiB and 10 s, and unread answers share 32 MiB
by the same rule. The 128 MiB of frames are counted by capacity, as they grow, with those that wait for a dial.

**Test.** `a_large_dht_request_is_refused_by_its_length_alone`, `dht_answers_that_nobody_reads_make_way` and
`unfinished_frames_are_counted_as_they_come_and_not_only_at_a_sweep` in `crates/net/src/node/tests/strangers.rs`; the last three tests of
`transport/yamux/session/tests.rs`; `a_long_record_is_refused_in_a_handshake_and_counted_afterwards` in `transport/noise/tests.rs`; and the two about
memory in `wire/frame.rs`.

**Attacked.** The order of locks was followed, and nothing takes another while it has the budget's. One break: [a caller could have a relayed peer
evicted](net-caller-evicts-guest.md). The changed test is as strict: 15 full connections fit where 16 did because their streams are counted too, and
the bound of 256 MiB is the same.

**Cost.** A connection takes a shared lock a few times for each message. Nothing changes on the wire.
