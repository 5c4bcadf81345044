# A wrong bit in `swarm.key.model` gave a founder another key

**Status:** fixed

**How it showed.** The founder said "this is a new swarm", and every invitation was dead. The old key was still in its file.

**Cause.** That file says which model `swarm.key` is of. Any text in it was taken for some other model's label.

**Fix.** It holds the label twice, and is refused if the two differ or are missing. One with a single line is read, and then written anew.

**Test.** `damage_to_the_note_of_a_key_s_model_founds_no_other_swarm` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** Other bits, and a file that is cut short, still got through: see `commands-note-of-a-key-joined-or-cut.md`.

**Cost.** An earlier build takes the two lines for another model's label, and makes a key of its own beside the first. Later builds then use that one, until it is deleted.
