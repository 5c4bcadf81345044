# A peer that was starting did not pause, and a paused one in a container could not be stopped

**Status:** fixed

**Found by** reading.

**How it showed.** `relay pause` returned 0, and a founder went on reading her model from the web. As process 1 of a container, a paused peer ignored SIGTERM and Ctrl-C.

**Cause.** The lock and the signals were taken only once the peer listened, and nothing looked for a pause until then. Linux gives process 1 no signal that it has no handler for.

**Fix.** The handlers come first, and exit with 0 while there is nothing to hand over. The lock comes before the start, which a thread cuts short at a pause. A signal at the end of a handover is no longer lost.

**Test.** `test_a_paused_peer_stops_cleanly` and `test_a_founder_that_is_still_reading_its_model_pauses_and_stops` in `tests/test_pauses.py`.

**Cost.** A `--data` folder is made even by a start that then fails.
