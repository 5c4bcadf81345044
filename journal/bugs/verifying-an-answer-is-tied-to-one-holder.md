# An answer that began on a sole holder is tied to one holder, whatever its room

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** A sole holder was paused for 3 s after a smaller one had joined, or left two holders that could each take one chain. The answer ended with `context_length_exceeded`.
An answer that had outgrown its sole holder waited 28 s beside a large, idle one. With an equal holder, a pause of 3 s cost a whole replay.

**Cause.** The successor was chosen without regard to its room, and for good. Only a session that had once had a witness ever looked for one.

**Fix.** A holder that may be back is not left for one that cannot cache both chains. One that is back with its KV cache is the sole holder again. If a sole holder lacks room for both chains and
its blocks have another holder, that is recruited as a witness.

**Test.** The first three in `crates/protocol/tests/strangers/successors.rs`.

**Cost.** A recruit computes its whole chain again. It begins in the background if the lack of room can be foreseen, and otherwise the answer waits for it.
