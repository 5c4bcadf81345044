# Four small mismatches with other programs

**Status:** fixed

**How it showed.** `codex --oss` took the gateway for an old Ollama. A count of `4.0` was refused. Strict readers missed `cache_write_tokens` and `lifecycle`. A stored response that was asked for as a stream gave no event and no error.

**Cause.** The imitated version was 0.9.0, counts were read as integers only, and the libraries had grown.

**Fix.** The version is 0.14.0. A field that cannot be read as written is read again with its whole numbers as integers, so a schema keeps its `1.0`. The two fields are given, and such a stream gets 400.

**Test.** `test_a_whole_number_may_have_a_point` and `test_answers_have_all_that_the_libraries_types_and_codex_require` in `tests/test_fields.py`.
