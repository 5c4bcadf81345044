# N9. A founder with a damaged model file came back as another swarm

**Status:** fixed

**How it showed.** After 64 KiB of the file were zeroed, the same command started without a word, and the same address and name gave other tokens.

**Cause.** A named `--model` always beat the pin, and then replaced it and the good manifest.

**Fix.** A model that is read from the pin's own file or URL, and has another hash, is refused. So is one of the same name when the pin's file is gone. The
error names the `swarm.json` to delete if the change is meant. A founder without `--data` looks at the pins of all its swarms.

**Test.** `a_founder_whose_file_is_damaged_refuses_until_it_is_restored_or_the_change_is_meant` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** A founder of SmolLM2 and her members were upgraded from `cd07f71`, with and without `--data`. She keeps her key, and an old invitation gets "ask for a new
one" at once.

**Cost.** Who replaces a model in place, or upgrades to a release that reads it differently, must delete one file.
