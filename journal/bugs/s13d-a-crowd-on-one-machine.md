# S13d. One machine that posed as hundreds of holders kept sessions from the honest ones

**Status:** fixed

**How it showed.** It is the cheap form of [S13c](s13c-a-crowd-that-answers-pings.md). 300 identities on one machine say that they are fast, and answer pings. They ignore
every session, or refuse it, or grant it and compute nothing. A request got no token in 25 s, and a repair took 15 s.

**Cause.** Blame went by identity, and a new identity costs nothing. So a session paid a time-out or a refusal for each, fastest first.

**Fix.** A session remembers the peers that it has turned to and had no token through, by machine (`client/pipeline/tries.rs`). After three tries for the same blocks, it passes
that machine over for 5 s, which doubles with each further try. It does so only where another machine has those blocks, says that it has room, and has not refused. An address
that answers is a real one, so it is not free. An IPv6 network of 64 bits is one machine, and so is a relay with its guests. A peer that names another address
after it was tried still counts for the first.

A repair now takes 0.5 to 4.3 s beside such a crowd, and a first token 3 to 12 s.

**Test.** The first two tests in `crates/protocol/tests/strangers/crowds.rs`.

**Attacked.** Independently. [A crowd that also names the honest holder's machine](s13f-a-crowd-names-the-honest-machine.md) got round it, which is fixed for holders that the client has heard. So did [one in a home's 256 IPv6 networks](strangers-one-home-s-ipv6-networks.md).
It is still got round by one on three machines that grants and computes nothing: no token came in 25 s. On three machines, those that ignore or refuse cost a repair at most 2.5 s.

**Cost.** An honest machine with several holders of a block, or a relay with several such guests, is passed over for a while by a session that three of them have refused. A swarm that is all on one machine is as before.
