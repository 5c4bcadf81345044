# A paused peer held up, for ever, those that shared its weights

**Status:** fixed

**Found by** a reading of the code.

**How it showed.** A peer that needed a part waited in silence while another process had locked that part to delete it.

**Cause.** The lock is held while other nodes are asked for a proof, and the wait for it had no end.

**Fix.** After 3 s the waiter says so, takes a shared lock on the folder, and goes on. A deletion needs the folder's lock alone, for just the unlinking. The waiter lets go of the folder once it has the part's lock.

**Test.** `a_sharer_that_is_paused_before_a_deletion_holds_nobody_up_and_then_deletes_nothing` in `crates/net/src/weights/room_tests.rs`.

**Cost.** Nothing in that folder is deleted while the peer stays paused. Windows cannot open the locked file, so there the peer says why, and still waits.
