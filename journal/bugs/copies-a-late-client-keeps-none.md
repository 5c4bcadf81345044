# A client that was short of CPU kept no copies behind thin links

**Status:** fixed

**How it showed.** In [the audit](../audit.md)'s `taps` and `cold`, on a machine whose timers were 12 to 37 ms late, each of six runs had 11 to 16 waits of up to 21 s.

**Cause.** A client that waits for a core opens no standby for a pause of under 2 s. `Choices::cold_replay_ms` priced a loss by the quickest holder of any part of the hop, with room or not, and said 0.7 s.
An overloaded client opened none, whatever the pause.

**Fix.** A loss is priced by its worst block, and there by the last holder that the peer's whole herd would need (`protocol/src/client/pipeline/choices.rs`). An overloaded client still opens a standby where the pause
would pass 16 s (`health/lag.rs`). On the build in which this was first tried, the longest wait in `taps` fell from 21 s to 1.9 s, with timers 69 ms late.

**Test.** `a_loss_is_priced_by_the_block_whose_holders_with_room_are_slowest` in `choices.rs`.

**Cost.** Such a client does up to a third more work for a session that needs copies.
