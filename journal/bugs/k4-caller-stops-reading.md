# K4. A caller who stopped reading kept its chain for as long as it stayed connected

**Status:** fixed

**How it showed.** Its session was paused, and kept its place in the gateway and its KV cache on the peers without end. An unread answer kept its
memory likewise.

**Cause.** Nothing limited how long a write may wait.

**Fix.** A connection that has taken no byte for 120 s is closed, which frees all that it held. Shorter pauses may come any number of times.

**Test.** `a_caller_may_pause_again_and_again_but_not_stop_reading_for_good` in `crates/gateway/src/server.rs`.

**Attacked.** Readers that were far behind, and took 600 or 2,000 bytes a second for 170 s, got all of their streams. One that took 200 was cut off:
TCP tells of reading only in lumps, so the gateway cannot tell it from one that has stopped.

**Cost.** A reader that sleeps for over two minutes with full buffers finds its stream broken off, without its API's normal end. So does one that is
130 kB behind and reads under about 550 bytes a second.
