# N15. A stranger made every node flood a third party with dials

**Status:** fixed

**How it showed.** 71 DHT answers, each with four invented nodes at 3,000 ports, made two honest nodes dial a third machine 469,820 times in 45 s.

**Cause.** Kademlia dials every address of every node that an answer names, also in kinds of answer that it did not ask for.

**Fix.** `dht/wary.rs` cuts each answer to what an honest one has: 20 nodes, each with two plain TCP addresses. One dial tries at most four.

**Test.** `a_dht_answer_causes_only_a_few_dials_however_many_it_names` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** By reading every kind of answer that Kademlia takes. An answer's excess is decoded before it is cut, within its 256 KiB, and is then
freed.

**Cost.** None.
