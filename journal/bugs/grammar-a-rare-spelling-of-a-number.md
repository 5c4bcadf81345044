# A valid number in a rare spelling became another

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** `1500e3` under a `maximum` became 1500, `1.918e3` as a multiple of 2 became 10, and `6.5536e4` as a multiple of 0.5 became 6.5. `1234.50` was said to be overruled.

**Cause.** The rules are regular expressions, which had only short mantissas.

**Fix.** A number that leaves the rules is finished [on trial](../drawing-again.md), and stands if the rules take its value in the usual spelling.

**Test.** `it_gets_a_valid_one_with_no_exponent_in_every_format` in `crates/chat/src/grammar/tests/overruled.rs`.

**Cost.** A session has no drafts after such a number. An invalid number takes its own tokens before it is drawn again.
