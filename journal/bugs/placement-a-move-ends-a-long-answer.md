# A peer moved away from under an answer that only it could cache

**Status:** fixed

**Found by** an independent test of the core, on real processes.

**How it showed.** Two large peers held half of the model each, beside a small holder of the first half. The second large peer paused for 25 s. The first moved into the hole, and an answer that was too long
for the small holder ended with `context_length_exceeded`, in 6 runs of 6. Where the small peer had filled the hole, and the large one came back with no disk, that took the other blocks, and the answer waited.

**Cause.** A move counted on any other holder, whatever its KV cache. And the estimate of which blocks are short of KV cache counted a sole holder in two ways: as leaving a quarter when it judged a block, and as leaving
nothing in the mean that it judged by. Where every block had one holder, none was ever short.

**Fix.** A peer does not leave a block to holders that are all too small for one of its sessions (`Situation::would_strand`). For a move that closes no hole, that is by the session's limit. For one that does, it is by the
expected length, and lasts until the hole has been open for as long as an advert lives. Otherwise a stranger's session could keep a hole open for good. `Supply::left` is the one count of what a holder leaves.
At first the holder that stayed had to cache the session only once. A second independent test lost a verified answer that way, since a sole holder caches both chains, so it must now have twice the room.
Going by the limit for holes too was rejected: most chats name none, and would then keep a hole open wherever caches differ at all. So such an answer can still outgrow the holder that stays.

The part for holes has since been [replaced](placement-a-long-chat-keeps-a-hole-open.md).

**Test.** `crates/protocol/src/placement/cache_tests.rs`.
