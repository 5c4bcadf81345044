# An unfinished download was served

**Status:** fixed

**Found by** trying other projects' bug reports.

**How it showed.** Programs that fetch in parallel give a file its whole length at once. With the last tenth of SmolLM2's GGUF file still zeros, a founder served it, and answered `""` with `finish_reason: "stop"`.

**Cause.** Only a file's length was checked. The hashes are made of what is there, so friends would have fetched the zeros too.

**Fix.** While it hashes, a founder notes the runs of zeros, and `checkpoint/holes.rs` judges them. A run is a hole if it meets ordinary weights in the middle of a row, the next row has weights in those columns, and it is long or runs on past its tensor. With only that rule, a file whose second half was zeros passed, since that began 6 bytes into a tensor. So a file that ends in more zeros than a whole block takes has a hole too, unless the first block has no weights either: stand-ins for a model's size are zeros throughout.

The first rules took any zeros on both sides of a tensor's edge for a hole. An independent test then had whole models refused: one with a padded head beside a padding token's row, and others with pruned heads or an ablated MLP.

To refuse every megabyte of zeros outside the embedding was weighed. It would refuse whole files for good: merged models have untrained output matrices, and others have padded or dead rows. Those keep to rows, and a download's pieces do not.

**Test.** `a_download_that_has_its_length_and_not_all_its_bytes_is_refused` and the next two tests in `crates/model/tests/checkpoints/refusals.rs`.

**Cost.** One comparison for each 512 bytes that are hashed. A small hole passes, and so does one whose ends both fall between rows, unless it takes the file's end and more than a block. Neither format has a checksum that could tell.
