# Drafts took the CPU that standbys needed

**Status:** fixed

**How it showed.** In the gate with drafts, seeds 1 to 5 of `shared-cores` broke 0, 2, 7, 0 and 1 promises, and none without drafts.

**Cause.** A client stopped drafting when its timers were 8 ms late, but began to do without standbys at 0.6 ms.

**Fix.** A session that has standbys sends no drafts while its client waits for a core (`Pipeline::draft_price_ms`). On the build in which this was first tried, those seeds then broke none.

**Test.** `a_client_that_waits_for_a_core_gives_up_drafts_before_standbys` in `protocol/src/client/pipeline/standbys.rs`.

**Cost.** Such a client loses most of the gain of drafts. There a token took 308 ms in place of 258, against 341 without any.
