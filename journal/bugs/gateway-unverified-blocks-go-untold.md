# The user of a coding agent could not learn that blocks were unverified

**Status:** fixed

**Found by** a reading of the code.

**How it showed.** Agents show only an answer's text, and Ollama's library drops our fields. A stream that failed had no `unverified_blocks` in any API, though its caller had had tokens.

**Cause.** Only a header, a comment in the stream and a field at a normal end told of them. The gateway itself said nothing.

**Fix.** The gateway logs a warning with the blocks and the answer's id, at its default level. A stream's error names them in its message, which every library shows.
A note in the answer's text [would break calls and formats](../public-swarms.md).

**Test.** `test_the_gateway_s_terminal_and_the_error_of_a_broken_stream_name_the_unverified_blocks` in `tests/test_tunnels.py`.

**Cost.** A line of log for each such answer. An agent's user who cannot see the gateway's log must still ask whoever runs it.
