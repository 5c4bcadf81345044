# An unstreamed answer was silent all through a stall

**Status:** fixed

**Found by** a review of the docs.

**How it showed.** A caller that gives a silent server 60 s, as nginx does, lost an answer whose blocks came back after a minute.

**Cause.** The early status was held back during a stall, so that its time-out could still be a 503. But that comes after 10 minutes, by when nginx, Node and OpenAI's Python library have all given up.

**Fix.** A stalled answer gets its status and its spaces after 45 s too. The Python client now reads the error from the broken body.

**Test.** `tests/test_long_stalls.py`.

**Cost.** A stall that times out later than 45 s after the request is a broken body with the error, and no longer a status.
