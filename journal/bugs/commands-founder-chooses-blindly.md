# Without gossip, a founder who came back chose her blocks blindly

**Status:** fixed

**How it showed.** With half of the model held, she loaded that same half in 6 runs of 10, and moved to the other some 10 s later. With a real model that is a
needless load, or download. Before the fix of N13 it was 0 of 6.

**Cause.** That fix has a founder wait for none of the peers that she remembers, so she chose before she had heard of any holder.

**Fix.** A founder who is to choose her blocks first looks at the swarm as a client does, for at most 3 s, and starts with the adverts that she has seen.

**Test.** `a_founder_who_comes_back_without_gossip_takes_the_blocks_that_nobody_holds` in `crates/relay/tests/swarm/founders.rs`.

**Cost.** She starts up to 3 s later than with the blind choice: 5 to 8 s until she served, where it was 5 to 7 s before the fix of N13.
