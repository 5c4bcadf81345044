# A gateway sent long answers at 2 MB/s

**Status:** fixed

**How it showed.** 21 MB of hidden states were computed in 2 s, and then took 9 s over loopback, with every process idle.

**Cause.** The gateway's sockets had a send buffer of 32 KiB, so that few tokens are computed for a caller who does not read. That also bounds what is in flight.
The rate fits one buffer for each delayed acknowledgement.

**Fix.** On Linux the same 32 KiB bound only what is unsent, with `TCP_NOTSENT_LOWAT`. Other systems keep the small buffer.

**Test.** None, since only time shows it: `scripts/measure-research.py states`.
