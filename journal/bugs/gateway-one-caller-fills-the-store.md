# On a gateway without keys, one caller could keep all others from storing responses

**Status:** fixed

**How it showed.** After one caller had stored 1 GiB, another's first response came with `"store": false`, and its second turn got 400.

**Cause.** Anybody can make up keys there, so all were given one room, to bound the disk.

**Fix.** Each key has its own, out of 2 GiB, and [may take no more than it leaves free](../stored-responses.md#shares).

**Test.** `test_a_caller_who_has_filled_their_room_shuts_no_other_out` in `tests/test_stored.py`, and the test in `crates/gateway/src/response_store/quota.rs`.

**Attacked.** A real gateway was filled by one key, and another then stored 200 turns. By arithmetic, 18 keys that are all filled leave no room.

**Cost.** Such a gateway may take 2 GiB of disk, where it took one.
