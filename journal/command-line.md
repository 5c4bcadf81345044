# The binary: what it costs, and how it is tested

## The software's own cost

`cargo bench -p relay --bench loopback`: `seeded:96` on 12 peers of 8 blocks, no delays.
Five sessions of 500 tokens for each row, each checked against the reference.
A token's time counts from the start of the client's process; its CPU is summed over all processes.
The plain protocol (every hop through the client) was taken at 0523765, on 32 AMD EPYC cores that other work shared
(load average 22 to 28); the ring at 8ed4fbb, on six of them (load average 9). So the two are not a paired comparison.

| median (range) | ms a token | ms of CPU a token | longest pause, ms |
| --- | --- | --- | --- |
| target | 10 | 5 | |
| plain, nothing fails | 2.29 (2.24 to 2.37) | 2.12 (1.96 to 2.24) | 4.7 |
| plain, a peer is killed halfway | 3.29 (2.77 to 3.52) | 2.76 (2.22 to 2.92) | 211 |
| ring, nothing fails | 1.89 (1.72 to 2.24) | 2.00 (1.82 to 2.34) | 3.9 |
| ring, a peer is killed halfway | 2.17 (1.72 to 2.58) | 2.28 (1.72 to 2.70) | 68 (9 to 72) |
| at f0f8276 on 32 idle cores, nothing fails | 1.15 (1.04 to 1.33) | 1.16 (1.02 to 1.36) | 4.1 |
| the same, a peer is killed halfway | 1.43 (1.25 to 1.82) | 1.32 (1.26 to 1.68) | 67 (66 to 70) |
| at fafe70d on 32 idle cores, nothing fails | 1.35 (1.18 to 1.51) | 1.30 (1.24 to 1.48) | 2.6 |
| the same, a peer is killed halfway | 1.62 (1.54 to 1.67) | 1.48 (1.40 to 1.52) | 69 (67 to 70) |

The largest idle peer holds 12.8 MB when plain and 17.3 in a ring (19.1 at f0f8276 and at fafe70d), against a target of 30.
At a load average of 90, an earlier plain commit took 5.0 ms and 4.5 ms of CPU a token, so compare only runs on a
like machine. That commit paused 13 ms for the kill; why it later took 211 ms has not been traced.

The first run missed the memory target, at 34.0 MB. The cause was mimalloc asking for transparent huge pages:
a lone peer had 19 MB of anonymous memory with them, and 2.5 MB without. Hence its `no_thp` feature.

## `up` leaves nothing behind

A signal handler cannot clean up after SIGKILL. A parent-death signal can, but only on Linux, and setting it
between fork and exec takes `unsafe`. So each peer holds a pipe from `up` as its stdin, and exits when that
closes, which the kernel sees to however `up` ends. Its peers pick their own blocks, as any volunteer would;
that took 5 to 11 s in five starts of 12 peers, and gave every block exactly two holders each time.

## Faults must be seen to land

A session on loopback is over in a moment, and a kill that comes after it proves nothing. So the tests' peers
have a compute delay, which a fast machine cannot shorten, and a test waits for the new route that its fault
must cause. That wait found two bugs that the comparison of tokens would have passed: a client stayed on a
peer that was leaving, and a replay into a restarted peer of the same name reported no route.
