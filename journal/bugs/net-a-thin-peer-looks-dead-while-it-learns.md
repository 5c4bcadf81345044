# A peer on a thin uplink looks dead while it learns that

**Status:** open (notices)

**Found by** the trials of [thin links](../thin-links.md).

**How it showed.** On uplinks of 1 Mbit/s with no `--bandwidth`, a gateway suspected live peers 18 times in a run, and sessions were told `repairing`.

**Cause.** A peer learns its uplink only by overfilling it, and its answers wait behind those rows.

**Tried.** The three rules in that page. A slow start of the estimate would delay every new peer's first prompt.

**Test.** `a_peer_that_is_learning_its_uplink_is_not_taken_for_dead` in `crates/lab/tests/simulation/thin_uplinks.rs`, which is expected to fail.

**Cost.** None.

**Known issue.** A peer on a thin uplink that has no `--bandwidth` can pass for dead during its first prompts, so that sessions are told `repairing` or move. Off Linux, or behind a router with fair queues, it never learns its uplink.
