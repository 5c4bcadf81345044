# A sole holder's late answer cost a newcomer 1.4 s each time

**Status:** fixed

**How it showed.** In world 3916 of the parted worlds, once each mechanism had its own random stream, a first token took over 10 s. The client's connections were each held up now and then for up to 0.7 s.
The newcomer opened its chain five times, and four times closed it within half a second.

**Cause.** The only holder of some blocks missed an answer, so the plan found no holder, and took that for a hole. After a hole a newcomer rests for 1.4 s, so that the sessions which the hole has stalled go first.
But a holder that is only late has stalled nobody, and still has their KV caches.

**Fix.** No herd is expected while a holder of those blocks is only silent, and has answered within 2 s (`has_stalled_others` in `protocol/src/client/pipeline/reconcile.rs`).

**Tried.** Keeping the newcomer's chain as well, while its holder had only just missed an answer, mended world 3916 too. It was not taken. With it world 79 failed for another reason:
a verified session [started anew](../bridges.md) for one late answer.

**Test.** `so_does_it_in_thousands_of_further_worlds` in `crates/protocol/tests/strangers/random_worlds.rs`. It shows this bug only with some draws.

**Cost.** The newcomer still closes its chain at such a miss, and opens another at its next plan.
