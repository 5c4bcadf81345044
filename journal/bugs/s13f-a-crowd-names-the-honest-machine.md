# S13f. A crowd on one machine could have the honest holder's machine passed over too

**Status:** fixed

**How it showed.** In an attack on [S13d](s13d-a-crowd-on-one-machine.md)'s fix. Half of the 300 identities gave the honest holder's address as theirs, and never answered the client. A request had no token in 25 s,
and a repair took 14.6 to 18.6 s, much as before that fix. Addresses at which nobody answers, one for each identity, did the same.

**Cause.** A try counted against the machine that an advert named, whether or not that identity had ever answered there. And among the holders of one machine, the honest one was no better placed than the invented.

**Fix.** A client notes the address that each peer's messages really come from. A holder that it has heard is blamed only for tries of peers that it has heard at the same address. Circuits have none, so there the
relay in the advert must be the same. And once three tries have been silent or at one machine, the holders that it has never heard come after the others, if they are 16 or more (`client/pipeline/tries.rs`).

Nine ways of naming addresses were tried, with each of the three manners of S13d. Beside an honest holder that the client has heard, such as the peer that it joined by, a repair takes 0.5 to 7 s and a first token 3 to 12 s.
One that it has never heard is still lost among the invented ones. That is the problem of [S13c](s13c-a-crowd-that-answers-pings.md), and is recorded there.

**Test.** `nor_does_one_that_says_half_of_it_is_on_the_honest_holder_s_machine` and the three after it in `crates/protocol/tests/strangers/crowds.rs`.

**Attacked.** Independently, in 48 runs with other mixes of addresses and latencies of 10 and 100 ms. Every session ended. First tokens took 4 to 14 s and repairs 1.2 to 9.3 s, but for one of 13.3 s: at 100 ms,
with nine of ten addresses made up, and the rest granting and computing nothing. Each try costs a time-out, which grows with distance.
The change to the harness in `crowds.rs` was reviewed. The older tests use none of its new addresses or nodes, and keep their limits.

**Cost.** In a large swarm, a session that has turned to three dead peers which its client had never heard prefers, for 5 s or more, any that it has heard and that has room. An entry of the membership table is 16 bytes larger.
