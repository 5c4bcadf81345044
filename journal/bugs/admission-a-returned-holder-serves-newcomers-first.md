# A holder that has just started serves newcomers before the sessions that starved for it

**Status:** fixed

**How it showed.** In the audit's `comeback:701`, sessions had been told `capacity` for 28 s when two large holders restarted. Twelve newcomers had their first tokens up to half a second before
seventeen of them resumed. The test's world showed it on each of 40 seeds.

**Cause.** A peer keeps newcomers out once a session has told it that it starves, and one that has just started has been told nothing. A newcomer that asks at that moment
finds it as soon as the starved sessions do, and has no replay to wait for.

**Fix.** When a peer begins to serve, it looks whether some block of its span has other holders, all of which are at least half full or offer newcomers no room (`Server::set_span`). If so it sends newcomers away as
`Backlogged` for `HEAD_START`, 1.5 s, in which those who starve find it. None of the 40 seeds now fails.

At first only the KV cache counted. In `holes:real:1` the holders were short of compute and uplink instead, so a peer that had served for 1.3 s let a newcomer in, about a quarter of a second before a starved session
reached it. The newcomer's token came 71 ms earlier than that session's. Its last hop had room and no longer believed the claim, which is [K13](k13-starving-on-its-word-alone.md).
A far client's search and dial can still take a little longer than the head start.

**Test.** `those_who_starved_go_first_on_a_holder_that_has_just_started` in `crates/lab/tests/simulation/admission.rs`, and
`a_new_holder_waits_for_those_who_starve_where_the_others_have_kv_cache_but_take_no_newcomer` in `crates/protocol/tests/strangers/absentees.rs`.

**Attacked.** Independently, on 20 fresh seeds of each of six other worlds: real connections, a round trip of 200 ms, a holder too small for any session, long prompts, a wiped
holder, and five holders. A newcomer went first on 86 of those 120 before, and on none after. With the wiped holder, refusals rose from 193 to 267 of about 1,230. A freeze in place of the restart showed nothing either way.

**Cost.** In a swarm that is half full, a new request that picks a new peer goes elsewhere, or begins up to 3 s later.
