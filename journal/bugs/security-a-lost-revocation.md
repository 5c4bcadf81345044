# A replaced peer could read on if its revocation was lost

**Status:** fixed

**Found by** a reading of the code.

**How it showed.** A test that drops revocations and passes specs showed that the old capability token still worked. It was not tried on real processes.

**Cause.** The client took the answer to the next spec as proof that the revocation before it had arrived. A flooded source's rate limiter can drop one and admit the other.
So can an ordinary cut: a connection that replaces a silent one may repeat only the last message. And of a peer that had left twice, only the later token was revoked again.

**Fix.** The source sends each revocation back. Until then the client repeats it before every spec, a peer's oldest token first (`client/replica/readers.rs`).
Letting revocations past the rate limiter would have closed only the first of the three ways.

**Test.** Both in `crates/protocol/tests/strangers/revocations.rs`.

**Cost.** One small message for each revocation.
