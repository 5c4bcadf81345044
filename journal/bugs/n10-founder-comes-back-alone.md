# N10. The founder of an invited swarm came back alone, for good

**Status:** fixed

**How it showed.** Ben and Cy restarted while Ada was down. With all three serving again, every client got `no_holder`.

**Cause.** A node keeps calling the nodes that were named only if it knows their ids. An invitation's addresses, and `--join HOST:PORT`, have none.

**Fix.** `swarm.json` keeps the node that answered at such an address, and later runs keep calling it there. A waiting session went on 0 to 1.3 s after Ada
served again, in 13 runs.

**Test.** `the_founder_is_found_again_by_friends_who_restarted_while_she_was_off` in `crates/relay/tests/swarm/friends.rs`.

**Attacked.** A founder was killed and started again beside a member, with and without gossip. The swarm was whole again in each of 8 runs.

**Cost.** `swarm.json` has a field more. Older files are read, and get it once the founder has answered.
