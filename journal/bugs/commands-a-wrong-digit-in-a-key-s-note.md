# A wrong digit in an earlier release's note of a key's model founded a new swarm

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** `swarm.key.model` had one line, as an earlier release wrote it, and one wrong digit. The founder made a new key and a new invitation, and her members were left behind.

**Cause.** Only the note's form was checked, and a wrong digit keeps the form of another model's label.

**Fix.** The note is held against what else the folder knows. `swarm.json` has the hash of the key that last ran and its model, and a note that contradicts those is refused.
Where it is of another run, a single line is refused if it is nearly the label of the model at hand, as no other checkpoint's hash is.

**Test.** `a_note_with_a_wrong_digit_founds_no_other_swarm_and_gives_the_key_to_none` in `crates/relay/tests/swarm/founders.rs`.

**Cost.** None. A test model's single line cannot be told from another's if the folder has since run a third.
