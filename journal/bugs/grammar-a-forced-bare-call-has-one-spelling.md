# Llama's forced call had to be spelt as its template spells it

**Status:** fixed

**Found by** a review of the grammars.

**How it showed.** Under `tool_choice: "required"`, a call could not be indented or follow `<|python_tag|>`. Under `auto` it could.

**Cause.** A forced call had rules of its own.

**Fix.** Both have the same rules, less the choice of words.

**Test.** `a_forced_bare_call_has_all_the_spellings_of_a_free_one` in `crates/chat/src/grammar/tests/turns.rs`.

**Cost.** None.
