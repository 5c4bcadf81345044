# Under Llama 3, a JSON answer became an invented call

**Status:** fixed

**Found by.** An independent test of the clients.

**How it showed.** With a tool on offer, `{"name": "Ada", "age": 36}` became `delete_user({})`. A call with no spaces came back as text.

**Cause.** A bare call has no marker, and `{"name": "` already committed the model to one.

**Fix.** Only a tool's whole name and the key of its arguments begin such a call, with spaces or without.

**Test.** `crates/chat/src/grammar/tests/turns.rs`.

**Cost.** A bare call of a tool that was not offered is now text, where it became a call of another tool.
