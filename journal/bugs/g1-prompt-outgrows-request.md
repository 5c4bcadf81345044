# G1. One request of 1.6 MB took all of a gateway's memory

**Status:** fixed

**How it showed.** A call with a name of 1 MB, and 15,000 results of it, took a gateway to 3 GB in 4 s. A description of escaped letters became 2 million tokens.

**Cause.** Each result gets a copy of its call's name, which had no limit. Only the request was measured, and not the prompt that the template made of it.

**Fix.** A call's name may have 128 bytes, as a tool's. The template runs in a child process (M6) and may give 8 MiB. Every text, whoever made it, is counted in pieces
before it is tokenized whole, and refused as `context_length_exceeded`. `/detokenize` is charged before it builds its text.

**Test.** `test_a_prompt_is_measured_after_its_template_has_enlarged_it` in `tests/test_sandbox.py`.

**Attacked.** The reproducer was run again. Nesting beyond the parser's limit, through `serde_json`'s private key for raw values, is refused. The pages now say that the children's memory comes on top of the budget.

**Cost.** A text of over 512 KiB is tokenized twice.
