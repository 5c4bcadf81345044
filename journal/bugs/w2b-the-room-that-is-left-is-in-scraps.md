# W2b. After a loss, the room that was kept could be in scraps too small for a session

**Status:** fixed

**How it showed.** In an attack on [W2](w2-k9-reserve-refuses.md)'s fix, one session waited up to 55 s under `capacity` on 3 of 120 seeds. With sessions that each take a seventh of a holder's KV cache it
showed on 8 of 10 seeds, and the session waited until another ended: 135 s in the test's world, and 8 minutes with longer answers.

**Cause.** `for_cache` (`protocol/src/server/reserve.rs`) keeps as many positions free as the largest holder has, and takes them for one pool. But a session's blocks must fit on one peer. Five holders of 16,384
positions let in five sessions of 2,500 each. The four that are left have room for 65,536 positions, but for only 24 of the 25 sessions. Splitting the blocks among holders joins no scraps, as each block has the same.

**Fix.** Before a holder takes the last session that its reserve allows, it counts whole *places* on all holders of each block (`server/places.rs`). Where too few would be left, holders with lower ids go first, so they need not
hear of each other's last sessions. Adverts have no lengths, so a holder judges the others' longest session by its own, and by how much those differ.

Seeds from 101 on, which were not used for tuning. All but the first world have quick links.

| before → after | seeds | waits of over 10 s | refused, % | tokens a second |
| --- | --- | --- | --- | --- |
| the test's world | 20 | 30 → 0 | 27 → 34 | 35 → 33 |
| quick links | 20 | 25 → 0 | 28 → 34 | 38 → 37 |
| all 35 ask within 5 s | 20 | 12 → 0 | 27 → 34 | 44 → 41 |
| 45 prompts of 1,500 tokens in the median, and up to 3,000 | 20 | 17 → 0 | 30 → 44 | 48 → 41 |
| 90 of those, on nine holders | 10 | 17 → 0 | 31 → 43 | 94 → 81 |
| the small `chats`, seeds 11 to 13 | 3 | 0 → 0 | 4.7 → 4.7 | 1,277 → 1,282 |

**Tried.** Each row adds to the one before. Cells are waits of over 10 s, and the seeds that they are of.

| | test's world | quick links | within 5 s | unequal prompts |
| --- | --- | --- | --- | --- |
| places by the adverts alone | | 2 of 4 | 3 of 4 | 2 of 10 |
| lower ids go first | | 0 of 4 | 2 of 4 | 3 of 10 |
| a session that has left counts for two more reviews, and one that has filled another's reserve counts | | 0 of 4 | 0 of 8 | 3 of 16 |
| room for the holder's own longest session | | 0 of 4 | 0 of 8 | 1 of 16 |
| and for as much again as its own differ | 5 of 10 | 0 of 3 | 0 of 4 | 0 of 30 |
| no mean length from adverts; a prefill that is held up counts in full | 2 of 20 | 0 of 10 | | 0 of 10 |
| one place in 25 is spare | 0 of 50 | 0 of 10 | | |

The wrong guess was that an advert's positions over its sessions give their length. A prefill that is held up is in the first and not in the second. The spare place is for hedges, which pass no reserve and show in an
advert only seconds later. Never taking the last session needs no count, but refused 42% with quick links.

**Test.** `the_holders_that_are_left_have_room_for_each_whole_session` and the test after it, in `crates/lab/tests/simulation/admission.rs`, and those in `server/places.rs`.

**Attacked.** Not independently. In the burst's world a session waited 10.6 s during the others' prompts, long before the loss. The test was first committed with wider downlinks, which hid that.
It was [another bug](client-replays-flood-a-downlink.md), and the test has its own links back.

**Cost.** A full swarm admits up to one session fewer on each holder, or two while another's reserve is in use. That is a tenth to a fifth of them where a holder has room for only six or eight, and does not show in `chats`.
One seed of the small `overload` refused 64% for 62%, at the same 3,180 tokens a second.
False adverts can bring it about too, within the quarter that unproven holders may have kept. A session that is far longer than any other on the holders that are left can [still find no place](admission-no-place-on-the-holders-that-are-left.md).
