# P9f. A session can wait over 10 s where no peer reaches any other

**Status:** fixed

**How it showed.** In random worlds, all links between peers were cut after the first token, and the client reached every peer. In 6 of 300 a token
then took over 10 s. With a liar, crashes and frozen peers as well, 17 of 4,000 worlds with random cuts took a minute for a token, ran out of time, or
were refused as `busy`. No token was wrong.

**Cause.** Each boundary needs a [bridge](p9c-cut-between-peers.md) of its own, which went up after six time-outs, or over 3 s on uneven links. Each change of route, and each cut back, dropped those that stood.
A hop that had changed its source also waited 2 s for a confirmation that could not cross the cut.

**Tried.** A pipeline remembers for 15 s which peers could not hear which (`client/pipeline/cut_links.rs`), and bridges those at once. After two such links it does the same for other links from their sources or to their readers.
A first bridge goes up after 1.5 s, unless two time-outs are longer. A bridged hop waits for no confirmation, and a bridge no longer keeps a session in a long replay from a chain that needs none. 
Of 1,000 worlds with all links cut, 18 had a long wait, and now two have (628 and 933). Those were not traced. Worlds with a liar and crashes as well were not run again.

With taps and copies, 14 of seeds 0 to 3,999 have one. All that were looked at have a prompt of 400 tokens and links that hold messages up. In the three that were traced, a bridge
[sends all rows again](p9p-a-bridge-sends-all-rows-again.md), which takes over 3 s, and a change of route or a cut back then makes it start anew.

**Fix.** [Bridges keep no log](../bridges.md), come before any hedge, and carry confirmations. A session whose peers are cut off from each other waits 1.5 s for a hop that has missed an answer.

**Test.** `a_session_whose_peers_reach_only_its_client_goes_on_within_ten_seconds` in `crates/protocol/tests/strangers/random_worlds.rs`, and
`so_does_it_in_thousands_of_further_worlds` after it.

**Attacked.** Independently, by reading and with the fuzzer only. A reader that claims two silent sources can have those sources' rows to honest readers carried by the client for 15 s. That was not run.
In 12,500 fresh seeds of the fuzzer, also with `--patient`, `--real-transport` and without gossip, this and the nine fixes made with it brought no new failure but one needless refusal, and removed two.

**Cost.** For up to 15 s after such a cut, the client may carry rows that also get through directly, and a peer that really dies is replaced 1.5 s later.
