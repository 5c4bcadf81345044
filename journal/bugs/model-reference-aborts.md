# `relay reference` aborted when its GPU was lost or full

**Status:** fixed

**How it showed.** It ended with a panic and exit code 134. So it did when the files of a model that is read again for each pass had
changed.

**Cause.** `Reference` had no way to return an error from a pass.

**Fix.** `Reference::steer` and `try_activations` return it, and the command ends with the reason and exit code 1.

**Test.** `the_reference_says_why_when_its_gpu_is_lost_or_full` in `crates/relay/tests/swarm/gpu/mod.rs`.

**Cost.** None.
