# A passing delay was taken for a thin uplink

**Status:** fixed

**How it showed.** In the audit's `drafts` and `far` worlds, on a machine whose timers were 50 ms late, repairs stood at "replaying 0" for up to 20 s. Their sources had no rate limit, and believed in
uplinks of 0.1 to 0.9 Mbit/s for over a minute. Two earlier waits of 41 and 43 s looked the same, but had no such logs.

**Cause.** When every packet was late for a second, and TCP held back one byte, the estimate fell to what the link had carried, which was only what it had been given. Steps alone then filled it, so bulk got nothing.
It needed 13 s without a delay to rise by half, and each delay began that count again. A thin link and a passing delay cannot be told apart at the time, but only by trying more.

**Fix.** A full link's estimate rises tenfold in about 2 s, unless it has jammed twice at one rate while it was surely given more (`protocol/src/health/uplink_gauge.rs`). A jam needs 4 kB held back.
When the estimate rises, the time that the link was charged for shrinks with it.

**Test.** `a_wide_link_whose_packets_are_often_late_soon_carries_a_replay` in that file.

**What is left.** On a machine that was later still, three runs had 4 waits of over 10 s, against 9 before. Delays that come a second or two apart can pass for the second proof, which 59 of 258 falls did.
A repair then still gets no room while steps fill the believed link.

**Cost.** A thin link is overfilled once more while it is learnt. In `thin-uplinks.toml` on seeds 1 to 4 and 21 to 24, untold peers served 14.0 tokens a second, against 13.9 before, and nothing broke.
