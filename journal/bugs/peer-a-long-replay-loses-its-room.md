# A long replay can be evicted for sessions that came after it

**Status:** open

**How it showed.** In an attack on the fix of S3, which brought it. An honest replay of 6,000 positions came at 10 rows a second, as a large model's
does behind a CPU. The peer let newcomers into its room, and evicted it before it had caught up.

**Cause.** After 30 s a peer keeps room only for the rows that would come in 5 minutes, and cuts the grant back to that (`server/promise.rs`). The
replay then outgrows its grant, and is the first to go.

**Tried.** Nothing yet. Left to try: believe in full a replay that brings about a row a second.

**Test.** `a_replay_of_ten_minutes_keeps_its_room_from_newcomers` in `crates/protocol/tests/strangers/claims.rs`, expected to fail.

**Cost.** None.

**Known issue.** A prompt or a repair that takes over five minutes to reach a peer can lose its room there to newer sessions if the peer fills up, and
must then start again. No token is lost or changed.
