# An unfinished download was served

**Status:** fixed

**Found by** trying other projects' bug reports.

**How it showed.** Programs that fetch in parallel give a file its whole length at once. With the last tenth of SmolLM2's GGUF file still zeros, a founder served it, and answered `""` with `finish_reason: "stop"`.

**Cause.** Only a file's length was checked. The hashes are made of what is there, so friends would have fetched the zeros too.

**Fix.** While it hashes, a founder notes the runs of zeros, and `checkpoint/holes.rs` judges them. A run is a hole if it is long and meets ordinary weights in the middle of a row, or if it begins among ordinary weights and runs on past their tensor. With only those two rules, a file whose second half was zeros passed, since that began 6 bytes into a tensor. So a block's large matrix that is all zeros, with zeros on both sides, is a hole too, unless the first block has no weights either: stand-ins for a model's size are zeros throughout. In SmolLM2's GGUF file and folder, 120 of 120 random holes of a megabyte or more were found.

To refuse every megabyte of zeros outside the embedding was weighed. It would refuse whole files for good: merged models have untrained output matrices, and others have padded or dead rows. Those keep to rows, and a download's pieces do not.

**Test.** `a_download_that_has_its_length_and_not_all_its_bytes_is_refused` and the next test in `crates/model/tests/checkpoints/refusals.rs`.

**Cost.** One comparison for each 512 bytes that are hashed. A small hole passes, and so does one whose ends both fall between one tensor's rows. Neither format has a checksum that could tell.
