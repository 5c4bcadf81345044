# A sole holder that came back with more memory served nothing until it had fetched more

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The only holder of 8..16 restarted with a larger budget, and took 2..16. Requests got `no_holder` for the 97 s of that fetch. The default budget is half of the free memory, so any reboot could do it.

**Cause.** A peer broke off a fetch only for a stored span of its full length, outside the one that it was fetching.

**Fix.** If a stored part of its span has all that the swarm lacks there, it serves that, and grows block by block, as it does after a full disk (`Situation::stored_part_to_serve`).

**Test.** `a_sole_holder_that_comes_back_with_more_memory_serves_what_it_has_while_it_fetches_more` in `crates/protocol/src/placement/disk_tests.rs`.

**Cost.** Its further blocks come about 10 s later.
