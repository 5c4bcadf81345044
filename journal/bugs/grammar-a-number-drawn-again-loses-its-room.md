# In a full swarm, an answer whose number is drawn again can lose its room

**Status:** open (waits)

**Known issue.** Where a schema forbids the model's number, the answer goes on in a new session. If the KV caches are full and newer requests are waiting, they can take its room, and it waits for them. Its tokens stay right.

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** With one peer of 1,024 positions and three newer requests, an answer stopped for 23 s, and its stream said only `waiting`.

**Cause.** The first session frees its room before the next asks for it, and the peers see a newcomer.

**Tried.** The answer now [keeps its turn](grammar-a-number-drawn-again-loses-its-turn.md) in the gateway, which mends a key's limit, but not this. A fix must let a session take its latest tokens back, or hand its room on, in the protocol.

**Test.** `test_an_answer_that_goes_back_keeps_its_room_in_a_full_swarm` in `tests/test_meant_calls.py`.
