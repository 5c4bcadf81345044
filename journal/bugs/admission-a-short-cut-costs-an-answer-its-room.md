# An answer that is cut off near its end can lose its room to a newer one within 20 s

**Status:** open (admission)

**Only** in rare cases.

**Found by** an independent test of clients' records under faults, on real processes.

**How it showed.** An answer of 3,100 positions has 300 tokens to go, in a KV cache of 4,096. A second is admitted, which is to grow into its room. The first one's gateway is cut off or paused for 20 s. It then waits 28 s, until the newer answer has ended.
In 36 simulated runs with answers of random ages, none met it.

**Cause.** Admission counted on the older answer's end. That answer counts as stalled after 5 s, and `victim_among` in `protocol/src/server/kv_store.rs` evicts a stalled replica before any running one. [Its lease](admission-a-long-silent-client-loses-its-room.md) protects it only against new admissions.

**Tried.** Nothing yet. While a replica is paused, the younger ones that were admitted on its end could be held back, or evicted first.

**Test.** `test_an_answer_near_its_end_keeps_its_room_through_a_cut_of_twenty_seconds` in `tests/test_known_admission.py`, expected to fail.

**Known issue.** An answer that is cut off near its end can lose its room to a newer one within 20 s, and then waits until that ends.
