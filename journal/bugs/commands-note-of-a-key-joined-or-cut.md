# One wrong bit in `swarm.key.model` could still give a founder another key

**Status:** fixed

**How it showed.** Found by attacking [that file's fix](commands-damaged-note-of-a-key.md). One bit makes a `J` of the line break between its two labels. That, or a file that was cut short, founded a new swarm.

**Cause.** Any one line of letters and digits passed for an earlier release's note, and was written anew as a whole one.

**Fix.** A single line must have the form of a label: a hash of 32 digits, or a test model's name.

**Test.** `a_note_of_a_key_s_model_whose_lines_are_joined_by_a_letter_or_cut_short_is_refused` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** [Two equal lines of anything](commands-note-of-two-equal-lines.md) still passed.

**Cost.** None. [A wrong digit in an earlier release's single line](commands-a-wrong-digit-in-a-key-s-note.md) still passed. Of all 180 wrong bits and cuts of one note, one gets through: `seeded-24` cut to `seeded-2`, another test model's label.
