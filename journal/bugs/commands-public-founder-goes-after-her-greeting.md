# A client of a public swarm failed if the node that it joined by went just after its greeting

**Status:** fixed

**How it showed.** As [in a private swarm](commands-founder-goes-after-her-greeting.md): it said that no node answers, though it remembered a peer that was up and held every block.

**Cause.** The second way in was sought only where all members are trusted.

**Fix.** Every client seeks it. In a public swarm that peer counts as a stranger: it must run the model that the named node gave, it is not recorded as named, and a gateway does not ask it where it can be dialed.

**Test.** `so_does_a_client_of_a_public_swarm` in `crates/relay/tests/swarm/friends.rs`.

**Attacked.** No break. With the named node gone after its greeting, `gateway` (with and without `--listen`) and `status` answered within 0.2 s. With one of two remembered
peers frozen as well, `generate` had a token after 2.7 s. A remembered peer that lies was not tried.

**Cost.** Each such client calls up to eight remembered peers, and starts one greeting later, or 1 s if all are silent. One that remembers nobody who answers in that time has only the named node,
and must be run again if that goes in the same moment.
