# S13g. A crowd that was gossiped about and then called once was passed on for minutes

**Status:** fixed

**How it showed.** In an attack on [S13e](s13e-a-crowd-that-calls-once.md). One stranger gossiped each of 1,000 adverts just before that identity pinged the peer, all from one address, and
none ever answered. The peer named 969 after 30 s and 819 after 3 minutes, as before that fix. So it did, with no gossip, if the crowd called from 100 addresses, ten from each.

**Cause.** `Member::handle_call` noted a caller only if its own message made it live, and the gossip had done that. Having called, it was no longer a rumour either, so neither check of crowds
looked at it. And fewer than 16 callers from one address were never checked. A third way was found while fixing these: a caller that said it was leaving, was reported down or had been
found out was forgotten after 20 s, and gossip could then bring it back as a peer that had answered.

**Fix.** In `membership/member/callers.rs`. Whatever ends a rumour makes it a caller. A caller's time counts only while it is live, and one that is dismissed is a rumour again.
A crowd that calls from many addresses is still not found out: [S13h](s13h-a-crowd-calls-from-many-addresses.md).

**Test.** `so_is_one_that_is_gossiped_about_just_before_it_calls` and `so_is_one_that_lies_low_after_its_calls_and_is_brought_back_by_gossip` in `crates/protocol/tests/strangers/false_adverts.rs`. Honest use:
`a_thousand_true_peers_that_call_at_once_are_not_reported_down_and_cost_few_pings`, at 1, 30 and 1,000 addresses.

**Attacked.** Independently, in a first form that also sampled all addresses together. That part let a stranger have true peers reported down, and was taken out. With the same attack, true peers at other addresses than
the stranger's now fare just as before the fix.

**Cost.** True peers that call from the stranger's own address, as all do that come by circuit, are dismissed with its crowd more often. With five new identities a second, six of them were reported down for 26% of 300 s, where it
was 14%. With two a second they never are, and with 30 nearly always, before and after.
