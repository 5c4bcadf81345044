# A gateway that ran out of open files reset sound requests

**Status:** fixed

**Found by** an independent test of the network.

**How it showed.** With 256 open files, about 70 of 296 simultaneous requests got no HTTP answer.

**Cause.** At each failure to accept, the oldest connection that had shown no key made way. In a burst, those were callers whose requests had not been read yet.

**Fix.** While files are lacking, a connection has a second to show its key. Newer ones wait in the listener's backlog.

**Test.** `test_a_burst_beyond_the_open_files_is_answered_whole` in `tests/test_process_limits.py`. The test after it shows that silent callers still make way.

**Cost.** Each time that silent callers take all the files, a new caller waits a second longer. If idle connections that were let in have them all, it waits for one to close, which takes up to 60 s.
