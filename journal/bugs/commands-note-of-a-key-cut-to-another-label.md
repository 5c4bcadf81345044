# A note that was cut to another model's label gave a founder another key

**Status:** fixed

**How it showed.** Found by trying [all 180 wrong bits and cuts of one note](commands-note-of-a-key-joined-or-cut.md). `seeded-24` cut to `seeded-2` founded a new swarm.

**Cause.** A single line of the right form was believed, and written anew as a whole note.

**Fix.** A single line is made whole only by the model that it names. One that is the start of the wanted model's label is refused as damaged.
The builds that [misread a note of two lines](commands-damaged-note-of-a-key.md) are those from 52096a43 until 79efc6e3. None was released, so there is no code for them.

**Test.** `a_note_that_is_cut_to_another_model_s_label_founds_no_other_swarm` in `crates/relay/tests/swarm/founders.rs`.

**Cost.** None. The file's format is the same.
