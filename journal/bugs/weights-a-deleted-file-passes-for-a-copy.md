# A deleted model file passed for a lasting copy

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A founder deleted her file while her node ran. A peer with a full disk then deleted blocks on her node's proof. When her node stopped, 6 of 16 blocks were on no disk.

**Cause.** Any file that `--model` named counted as lasting, and an open file can be read after its deletion.

**Fix.** A proof comes from such a file only while its path still names the open file.

**Test.** `test_a_file_that_is_only_open_is_no_copy` in `tests/test_lasting_weights.py`.

**Cost.** One more opening of the file for each chunk's proof.
