# The default memory budget ignored a service's limit

**Status:** fixed

**Found by** a review, and traced by an independent test of the operator's tools.

**How it showed.** Under systemd's `MemoryMax=`, a peer would plan for half of the whole machine's free memory. The kill that would follow was not run.

**Cause.** It read only the root cgroup, which is a process's own only in a container.

**Fix.** It takes the least that its own cgroup or any above it has to spare, under `memory.max`, `memory.high` or version 1's limit. sysinfo 0.40 can read a process's cgroup, but its `rss` leaves out what others use of a shared slice.

**Test.** `test_the_default_memory_is_half_of_what_the_cgroups_leave` in `tests/test_process_limits.py`, which mounts files in the place of the kernel's.

**Cost.** A peer under such a limit may hold fewer blocks than before.
