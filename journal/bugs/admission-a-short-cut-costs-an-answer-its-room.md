# An answer that was cut off near its end lost its room to a newer one within 20 s

**Status:** fixed

**Found by** an independent test of clients' records under faults, on real processes.

**How it showed.** An answer of 3,100 positions has 300 tokens to go, in a KV cache of 4,096. A second is admitted, which is to grow into its room. The first one's gateway is cut off or paused for 20 s. It then waits 28 s, until the newer answer has ended.
In 36 simulated runs with answers of random ages, none met it.

**Cause.** Admission counted on the older answer's end. That answer counts as stalled after 5 s, and `victim_among` in `protocol/src/server/kv_store.rs` evicts a stalled replica before any running one. [Its lease](admission-a-long-silent-client-loses-its-room.md) protects it only against new admissions.

**Fix.** A newcomer must also fit if any one other client stands still for 30 s (`protocol/src/server/late_ends.rs`). For that it may use the reserve. One that would not is `Backlogged`, and asks again.

**Not chosen.** Evicting the younger answer, or holding it back, would make a live answer wait for up to 30 s, even for a client that never returns. Taking every answer to end late would cost a large peer about a fifth of its sessions, by estimate.

**Test.** `test_an_answer_near_its_end_keeps_its_room_through_a_cut_of_twenty_seconds` in `tests/test_known_admission.py`, and those in `late_ends.rs`.

**Cost.** Where a few answers of different clients fill a KV cache, a newcomer may wait for an end that it used to count on, and be refused after 14 s. Nothing changes if all fit at their full lengths, or have one client.
Several clients that are cut off together, or one that is [silent for longer](admission-a-long-silent-client-loses-its-room.md), can still lose their room.
