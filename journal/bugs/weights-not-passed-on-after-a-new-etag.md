# A founder stopped passing weights on, in silence, when the file's ETag changed

**Status:** fixed

**How it showed.** Found by an independent test of restarts and upgrades. The file was uploaded again with the same bytes. A volunteer waited for as long as it was watched, and the founder logged nothing.

**Cause.** Every read insisted on the first ETag, though each chunk is checked by its hash. The giver dropped the error.

**Fix.** ETags are compared only for headers and while hashing. A node warns when its own files, on the web or on disk, begin to fail.

**Test.** `test_weights_pass_through_after_another_upload_and_a_refusal_is_told` in `tests/test_web_weights.py`.

**Cost.** None.
