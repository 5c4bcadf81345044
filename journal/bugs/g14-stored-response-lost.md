# G14. A response that was confirmed as stored was lost at a restart

**Status:** fixed

**How it showed.** After `kill -9` and a start by the same command, reading it back gave 404. It also went when others needed its room.

**Cause.** Responses were only in memory, under a hash of the key that changed at each start, and the oldest made way at 128 MiB.

**Fix.** Each is a file in the state folder that only its user can read. The file and its folder are synced before the answer, or a stream's last
event, is sent, and so is a deletion. It stays for 30 days, and nothing makes way: each key has 1 GiB. If it cannot be stored, a request with
`"store": true` fails with `not_stored`. One that names no `store` still gets its answer, with `"store": false` and a `store_error`, since most of
those never come back for it. A damaged file is an error.

**Test.** `tests/test_stored.py`, and the tests in `crates/gateway/src/response_store.rs`.

**Attacked.** A copy of an ext4 image, taken from under the gateway, had a whole and a streamed response, and not a deleted one. A full disk gave
`not_stored`, left no draft and lost nothing. Made-up keys share one room, so they cannot fill the disk. See also `gateway-wrong-date-removes-responses.md`.

**Cost.** Two syncs at the end of each stored response. Conversations now lie on the gateway's disk, in the clear, for 30 days. A key that has filled
its room stores nothing until it deletes some.
