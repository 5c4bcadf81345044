# N20e. A damaged `manifest` stopped a volunteer at every start

**Status:** fixed

**How it showed.** One case of N20. It exited with 2, although the node at `--join` was up.

**Cause.** The pinned model was opened before any node was asked.

**Fix.** The manifest is fetched again from a named or a remembered node, and checked against the pinned hash. Only if none answers is it an error.

**Test.** `a_damaged_manifest_is_fetched_again` in `crates/relay/tests/swarm/restarts.rs`.

**Attacked.** A manifest that was missing, empty, longer, another model's or wrong in its last bit was fetched again each time, with no `--join`.

**Cost.** None.
