# K14. Ollama's streams were silent in a stall

**Status:** fixed

**How it showed.** A caller could not tell a hole from a hang, and proxies gave up on the silent connection.

**Cause.** Its lines have no comments, and clients take each for a piece of the answer.

**Fix.** A notice comes in a piece with no text, under the key `notice`, which clients pass over. `waiting` comes after each 3 s of silence, as in the
other streams.

**Test.** `test_ollama_s_stream_tells_of_a_stall_in_pieces_that_add_nothing` in `tests/test_faults.py`.

**Attacked.** By reading, and with the stock client's tests. Nothing was found.

**Cost.** A client that counts pieces as tokens counts too many after a stall.
