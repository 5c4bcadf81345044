# S13f. A crowd on one machine can have the honest holder's machine passed over too

**Status:** open (strangers)

**How it showed.** In an attack on [S13d](s13d-a-crowd-on-one-machine.md)'s fix. Half of the 300 identities give the honest holder's address as theirs, and never answer the client. A request had no token in 25 s,
and a repair took 14.6 to 18.6 s, much as before that fix. If all of them give that address, the waits are under 5 s.

**Cause.** By reading: a try counts against the machine that an advert names, whether or not that identity ever answered there. And among the holders of one machine, the honest one is no better placed than the invented.

**Tried.** No fix has been written. Left to try: count a try against a machine only once the identity has answered at that address, and let identities that have never answered the client rest together, wherever they say they are.
That would not help a client which has yet to hear from the honest holder.

**Test.** `nor_does_one_that_says_half_of_it_is_on_the_honest_holder_s_machine` in `crates/protocol/tests/strangers/crowds.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger with one machine can keep requests from their first token for 25 s and more, and hold repairs up for over 10 s, by inventing holders at honest holders' addresses. A private swarm is not exposed.
