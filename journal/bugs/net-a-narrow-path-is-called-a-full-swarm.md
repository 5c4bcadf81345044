# A path that drops large packets was called a full swarm

**Status:** fixed

**How it showed.** With a sole holder behind a path whose MTU was 1,280 and that sent no ICMP, an idle swarm refused each prompt of 50 tokens after 28 s.

**Cause.** Small packets passed, so each new connection looked healthy until its first full segment.

**Fix.** A socket that is stuck notes the address, and the next connection with it writes small segments. See [narrow-paths](../narrow-paths.md).

**Test.** `tests/test_paths.py`.
