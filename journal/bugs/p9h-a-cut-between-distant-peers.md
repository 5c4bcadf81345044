# P9h. A cut between distant peers is still called `capacity`

**Status:** fixed

**How it showed.** One case of P9. In an attack on [P9c](p9c-cut-between-peers.md), with round trips of 150 ms in place of 20. On each of 10 seeds all 8 sessions were told
`capacity`, and the longest wait was 7.4 to 8.9 s. In the two that were looked at, `capacity` came 4.5 s into the wait, and `repairing` about 2 s later. Without
the cut there is no notice.

**Cause.** A link between two hops counted as failed only once a bridge went up, after three time-outs of each. At this distance that is later than the 4.5 s
after which a chain that has not failed is called `capacity`. The repair then also passed its 8 s, and was called `capacity` while the client was busy carrying rows.

**Fix.** The link counts as failed once the source has not answered its reader for a second beyond a dial, while the client still hears the source, unless that
says that its uplink is full (`Pipeline::note_status`). The time until the bridge goes up is not counted towards a shortage.

**Test.** `a_cut_between_distant_peers_is_not_called_a_shortage` in `crates/lab/tests/simulation/notices.rs`.

**Attacked.** Independently, on 10 fresh seeds each, with round trips of 80, 150, 250 and 400 ms, and with verified sessions at 150. Nobody was told `capacity`. But at 400 ms
[the wait is over 10 s](p9h2-a-cut-between-very-distant-peers.md).

**Cost.** None.
