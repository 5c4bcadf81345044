# L5. The founder's key was in a folder that may be deleted at will

**Status:** fixed

**How it showed.** After `rm -r ~/.cache/relay`, the same command silently founded another swarm, and every invitation was dead.

**Cause.** A founder without `--data` used the cache as its folder.

**Fix.** It uses `founded/MODEL` in `$XDG_STATE_HOME/relay`, and says when it makes a new key. What an earlier release left in the cache is copied there once,
so that a key which is deleted on purpose does not come back.

**Test.** `the_cache_may_be_deleted_and_keys_that_an_earlier_release_left_there_are_kept` and
`an_old_key_that_was_deleted_to_shut_somebody_out_does_not_come_back` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** Keys that `cd07f71` wrote to the cache were found again, except [that of the test model](commands-keys-still-shared.md).

**Cost.** A founder with no home folder needs `--data` or `XDG_STATE_HOME`.
