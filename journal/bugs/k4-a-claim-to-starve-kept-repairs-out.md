# K4. A stranger who said that it starved kept repairs off a peer that had room for them

**Status:** fixed

**How it showed.** A stranger filled an eighth of a KV cache, and said every 3 s that it starved for all of it. The peer refused 20 of 20 repairs. Eight
identities with one token each did the same to any peer that was an eighth full, and one with no token at all to a peer that was three quarters full.

**Cause.** Room was kept from younger repairs for as long as an older session was said to starve: eight positions for each that its client had computed,
1,024 more for each identity, and up to a quarter of the cache on anybody's word.

**Fix.** A repair that has room gives way to those in line for 3 s, whoever and however many they are (`server/line.rs`). An honest older session asks
again within that time. If the repair has no room anyway, its 3 s begin anew, so room that comes free still goes to the oldest. And a claim to over a
quarter of the cache holds repairs up only for as much as its client has computed there, and 1,024 positions.

**Test.** `a_stranger_who_fills_an_eighth_of_a_peer_and_starves_does_not_keep_repairs_out` and
`a_crowd_that_starves_holds_up_a_repair_that_has_room_for_three_seconds` in `crates/protocol/tests/strangers/claims.rs`.
`room_that_comes_free_goes_to_the_older_session_however_long_a_younger_one_has_asked` guards the honest case.

**Attacked.** Only by reading. 4,096 refused repairs fill the table, after which no repair gives way to an older session. A stranger gains nothing by that which a false rank would not give it.

**Cost.** Room is no longer saved up, bit by bit, for a long session that starves: shorter repairs pass it after 3 s. It waits for them to end, and no
[newcomer](k4-crying-starvation.md) gets in meanwhile. A stranger can still add 3 s, and a retry, to each repair on a peer that is in use or short of room.
