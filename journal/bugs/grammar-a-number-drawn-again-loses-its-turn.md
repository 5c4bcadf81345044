# An answer whose number was drawn again lost its turn to newer requests

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** Under a key with one session, it stopped for 49 s, until a newer request had its whole answer. It also told of its prompt's progress again.

**Cause.** Going back dropped the session with its turn, and the next joined the line at its end.

**Fix.** The next session of the swarm runs under the same turn.

**Test.** `test_an_answer_that_goes_back_keeps_its_turn` in `tests/test_meant_calls.py`.

**Cost.** None. In a full swarm it can still [lose its room](grammar-a-number-drawn-again-loses-its-room.md).
