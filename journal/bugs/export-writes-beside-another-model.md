# `relay export` wrote into a folder that held another model

**Status:** fixed

**How it showed.** Found by an independent test of the operator's tools, with a GGUF file, a sharded `.bin` index and `consolidated.safetensors`. Nothing was overwritten.

**Cause.** Only two names of other models' files were known.

**Fix.** Any file with the ending of a format of weights is in the way.

**Test.** `export_replaces_no_other_model_and_may_be_repeated` in `crates/relay/tests/swarm/saving.rs`.

**Cost.** Any `.bin` file makes it ask for a new folder.
