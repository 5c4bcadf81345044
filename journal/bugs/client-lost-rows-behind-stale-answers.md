# Rows that a cut had lost were not sent again while all answers were stale

**Status:** fixed

**How it showed.** After a cut on a path of 600 ms, one session resumed 3 s later than its client's others, and a newcomer passed it.

**Cause.** Its newest token was lost in the cut. Only the answer to the latest spec was checked for lost rows. The other sessions' rings filled the new congestion window, so each answer took over a second,
and by then another spec had gone out.

**Fix.** The earliest spec that is under way is remembered too, and a stale answer is checked against that (`finds_lost_rows` in `protocol/src/client/replica/exchange.rs`).

**Test.** `lost_rows_are_found_once_though_every_answer_is_stale` in that file. `so_they_do_among_many_such_peers_and_at_the_end_of_a_long_path` showed it only with some draws.

**Cost.** None is known. Lost rows are still sent again only once for each round of specs.
