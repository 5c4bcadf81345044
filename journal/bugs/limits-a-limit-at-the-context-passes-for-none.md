# A limit that just filled the context was cut short, and called done

**Status:** fixed

**How it showed.** In an independent test of the commands, `relay generate --max-tokens 32765` gave 510 tokens and `done`, where 32,764 was refused as too
large.

**Cause.** The client took any request for the whole context as one with no limit.

**Fix.** `Request::is_cut_to_fit` says outright that a limit may be cut. The gateway sets it for chats, and no longer asks a second time with a lower limit.

**Test.** `a_named_limit_that_just_fills_the_context_is_refused_like_any_other_that_is_too_large` in `crates/protocol/tests/strangers/cache_ends.rs`.

**Cost.** A Rust program that asked for the whole context to name no limit must set the field. A chat whose named limit is cut gets one token more, as many as
one with no limit.
