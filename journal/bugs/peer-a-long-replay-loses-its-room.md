# A long replay can be evicted for sessions that came after it

**Status:** open (admission)

**How it showed.** In an attack on the fix of S3, which brought it. An honest replay of 6,000 positions came at 10 rows a second, as a large model's
does behind a CPU. The peer let newcomers into its room, and evicted it before it had caught up.

**Cause.** After 30 s a peer keeps room only for the rows that would come in 5 minutes, and cuts the grant back to that (`server/promise.rs`). The
replay then outgrows its grant, and is the first to go.

**Tried.** A replay that brings 32 rows in 30 s is now believed in full, which mends those of 10 and of 2 rows a second. A slower one looks just like
the stranger of S3. Left to try: let a replay that has been doubted go after the sessions that were let into its room, if it has kept its rate.

**Test.** `a_replay_of_four_or_ten_or_fifty_minutes_keeps_its_room_from_newcomers` passes, and
`a_replay_of_one_row_a_second_keeps_its_room_from_newcomers` is expected to fail, in `crates/protocol/tests/strangers/claims.rs`.

**Cost.** A stranger keeps a replay's room for about a row a second. [Starting afresh](peer-cheap-sessions-fill-a-peer.md) was cheaper already.

**Known issue.** A long prompt or repair that reaches a peer at a token a second or less can lose its room there to newer sessions if the peer fills up,
and must then start again. No token is lost or changed.
