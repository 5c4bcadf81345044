# An argument that only a condition names could not be written

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** `{"kind": "file", "path": "a"}` came back as `{"kind": "file"}`, although the schema's `then` required `path`.

**Cause.** A tool takes only the arguments that it lists, unless its schema says more. The list of keywords that say more lacked the conditional ones.

**Fix.** It has all keywords that can name or allow another key.

In tags, the text `1.10` then came back as a number. The reader now takes such an argument's type from the conditions.

**Test.** `an_argument_may_be_named_by_a_condition` in `crates/chat/src/grammar/tests/arguments.rs`.

**Cost.** Such a tool takes any further argument, of any type, since conditions are not enforced.
