# A stranger's files could still lead out of their folder, or hold a founder up

**Status:** fixed

**How it showed.** The later files of a split GGUF could be links to a private model's, which the founder then served. Whoever could write
to a folder could change a link between its check and its use. A pipe named `config.json` made the founder wait for ever, and a sparse file took its memory.

**Cause.** Only a folder's shards and texts were checked, by their paths, before they were opened.

**Fix.** Every file is opened first, and judged by where it is. Linux tells that of the open file; other systems
[go another way](model-link-race-off-linux.md). A split GGUF's files may also lie beside the target of the one that the user named. Only ordinary
files are read, and texts up to 128 MiB as on the web.

**Test.** `the_other_files_of_a_split_gguf_lie_beside_the_one_that_is_named`, `a_link_that_is_changed_while_the_folder_is_read_leads_nowhere_else` and
`a_pipe_or_a_huge_file_in_the_place_of_a_small_one_is_refused` in `crates/model/tests/checkpoints/folders.rs`.

**Attacked.** Each of a folder's eight files was made a pipe, a folder, a loop, and a link to a pipe, to `/dev/zero` and into `/proc`. All were refused at once. A broken link counts as a missing file.

**Cost.** A split GGUF that its user has linked together from several disks is refused.
