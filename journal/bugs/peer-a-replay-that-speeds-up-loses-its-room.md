# A slow replay that suddenly speeds up can be evicted for sessions that came after it

**Status:** open (admission)

**Only** in rare cases.

**How it showed.** A replay of 3,000 positions in a KV cache of 4,096 came at one row a second for 200 s, and then at 200. Newcomers had been let into the room that it was
not to need for long, and it was evicted.

**Cause.** A peer keeps room for [the course](peer-a-long-replay-loses-its-room.md) that a replay's rows bear out, and one that outruns its course goes first.

**Tried.** Beside eight kinds of newcomer, a replay that sped up 3 times was never the first to go, and one that sped up 4, 10 and 100 times was so beside one, two and two
kinds. At a steady 0.3 or 0.5 rows a second it went beside sessions of two hours, which is beyond any forecast. To keep all its room lets a stranger close any peer with
a row a second, as was measured. To evict the newcomers instead lets a stranger stop running sessions with one burst. Both are worse.

**Test.** `a_slow_replay_that_suddenly_speeds_up_keeps_its_room_from_newcomers` in `crates/protocol/tests/strangers/claims.rs`, expected to fail.

**Cost.** None.

**Known issue.** A long prompt or repair that has been reaching a peer slowly, and then comes several times faster, can lose its room there to newer sessions if the peer has
filled up, and must then start again. No token is lost or changed.
