# After an upgrade, a founder whose model was now refused waited without a reason

**Status:** fixed

**How it showed.** A swarm was founded on a folder with `output_multiplier`, which is now refused. Restarted with only its `--data`, the founder
did not mention the folder, and had no weights to serve.

**Cause.** An error in opening the pinned file or URL was dropped, so that the weights might come from peers.

**Fix.** They still may, but the error is told first. A file that opens as another model was [told of already](n9-damaged-model-new-swarm.md).

**Test.** `a_founder_whose_file_is_now_refused_says_why` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** With the weights deleted, and with the whole folder gone, the founder named the file and the reason.

**Cost.** None.
