# Any two equal lines in `swarm.key.model` gave a founder another key

**Status:** fixed

**How it showed.** Found by attacking [that file's second fix](commands-note-of-a-key-joined-or-cut.md). With two empty lines in it, she founded a new swarm.

**Cause.** Only a single line had to have the form of a label.

**Fix.** Two must have it too.

**Test.** `two_equal_lines_that_are_no_label_found_no_other_swarm` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** With every wrong bit and every cut of a checkpoint's note, and ten changes that an editor or a power cut could make: 600 were refused, 4 gave the same key, and none another.

**Cost.** None.
