# A key that came out of order was still lost in some objects

**Status:** fixed

**Found by.** An independent test of the gateway.

**How it showed.** `{"accept": "json", "host": "a.org"}` lost its `accept` where `host` was required. In an enum of objects, `{"b": 4, "a": 3}` became another
choice.

**Cause.** Keys that a schema does not name waited for the required ones. Objects with `patternProperties`, `const`, `enum` or bounds on their keys went to the
library's rule, which keeps the schema's order. So did a whole schema that had a dead branch, or over 4 MiB of rules.

**Fix.** We write the rules for all objects, and leave dead branches out. Rules that would be too large bind fewer levels of values, and the validator checks
the rest. An answer's required keys may come in any order too.

**Test.** `crates/chat/src/grammar/tests/spellings.rs` and `key_order.rs` beside it.

**Cost.** A model that was not told of an open schema may write four keys of its own first. A schema no longer makes a model give its reasons before its
conclusion.

**Left.** Required keys after about the fiftieth keep
their order among themselves, in an object that has more.
