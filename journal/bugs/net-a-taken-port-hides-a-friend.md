# A member whose port was taken is lost to a friend who was away

**Status:** open (other)

**Found by** the trials of [seats](commands-members-come-back-as-strangers.md).

**How it showed.** A member came back on another port while the founder was off. A friend behind a router, who came back later, never found him.

**Cause.** The friend remembers only the old port, and cannot be dialed himself.

**Tried.** Only thought through. While the port stays taken, neither knows a way to the other. A peer could listen on its old port once that is free, or fall back on a port that follows from its identity, which friends would try too.

**Test.** `a_friend_whose_port_was_taken_is_found_without_the_founder` in `tests/test_routers.py`, which is expected to fail.

**Cost.** None.

**Known issue.** A member whose last port another program has taken is lost to a friend who was away, until the founder is back.
