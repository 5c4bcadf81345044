# A member was told that no node answers if the founder went just after she had greeted him

**Status:** fixed

**How it showed.** Now and then in the [three friends' stories](commands-members-come-back-as-strangers.md), when Ada fell asleep as a `relay generate` started. A friend who held every block was up, and remembered.

**Cause.** A client turned to the peers that it remembers only if its first call failed. After a greeting it knew just that one node, until it had the manifest and a list of peers from it.

**Fix.** A client of a private swarm also greets the eight peers that it met last, and joins by the first to answer as well.

**Test.** `a_member_gets_an_answer_though_the_founder_goes_just_after_she_has_greeted_him` in `crates/relay/tests/swarm/friends.rs`.

**Attacked.** Only read. [Public swarms were left out](commands-public-founder-goes-after-her-greeting.md).

**Cost.** Such a client starts one greeting later, or 1 s if none answers in that time. It then has only the one node, and must be run again if that goes in the same moment.
