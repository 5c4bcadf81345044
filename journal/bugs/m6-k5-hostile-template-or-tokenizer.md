# M6, K5. A checkpoint's template or tokenizer aborted, hung or exhausted whoever joined its swarm

**Status:** fixed

**How it showed.** A namespace that holds itself overflowed a gateway's stack, one comparison of two lists took 2⁶⁰ steps, `Prepend ""` panicked, and a chain of `Replace` steps doubled
a text at each. `relay plan` ran out of 3 GB on the tokens `a`, `aa`, `aaa`…

**Cause.** Both are a stranger's programs, and ran in the node's own process. Fuel bounds neither the stack, nor memory, nor one operation, and no list of bad steps is complete.

**Fix.** `model/src/sandbox` runs work in a child that ends itself at a limit of CPU time or memory for each call; the gateway's schemas now use it too. Every command
renders templates there, and loads and runs the tokenizer there. What comes back is bounded: a prompt's length, a token's (4,096 bytes), and what is learnt about calls.
The gateway charges long tokens by their length. A GGUF vocabulary's merges are bounded before they are made. A program that uses the crates as a library gets this by `sandbox::set_program`.

**Test.** `test_a_hostile_template_fails_only_its_request`, `test_a_hostile_tokenizer_fails_only_its_request` and `test_a_tokenizer_that_panics_or_has_a_huge_token_gives_an_error`
in `tests/test_sandbox.py`; `a_vocabulary_whose_merges_would_take_gigabytes_is_refused` in `crates/model/src/checkpoint/gguf_tokenizer.rs`.

**Attacked.** Children were killed, orphaned and kept from starting. That found `chat-probe-without-process.md` and `chat-busy-child-outlives-parent.md`. A gateway whose binary is replaced goes on starting children.

**Cost.** A node with a tokenizer has a child process, and keeps the tokenizer's JSON to start it again. Short texts are tokenized one at a time. Texts of over 256 KiB
get a second process, with a second copy of the tokenizer.
