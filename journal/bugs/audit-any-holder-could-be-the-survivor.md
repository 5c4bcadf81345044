# The audit let a session fall back on a liar, or on the holder that was away

**Status:** fixed

**Found by** a review of the judge of promise 86.

**How it showed.** Four forged records passed: a fallback on the holder that had been away, on a liar that the session had named, on one that another session of its client had named, and in a dispute.

**Cause.** The judge counted the holders that were present, and never asked which one served the block.

**Fix.** It takes the survivor from the first chains after the notice. Every other holder must have been away, and the survivor must not have been named a liar or been in a dispute.
No notice tells of a dispute, so the judge sees only one that stalls a session. If a holder comes or goes between the notice and those chains, only the count is checked.

**Test.** Those four forgeries of the world `calm`, in `tests/test_audit.py`.

**Cost.** None.
