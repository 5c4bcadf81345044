# K10e. After a heal, a client took the cut that had ended for one between its peers

**Status:** fixed

**How it showed.** `cuts::a_short_cut_of_real_connections_costs_its_own_length_and_three_seconds` failed once messages had other sizes. On seeds 11 to 70 of its world, one heal took 4.6 s
before that change, and three took 4.4 to 6.5 s after it. Two of those three had this cause, and so had the test's seed 9. The third had [another](k10f-a-broken-target-is-kept.md).

**Cause.** In a cut's first second a session can take a route with hops on both sides. At the heal the client heard the far hops again, and their readers reported over 4 s of silence.
That looked like a source which only the client can reach. So the client began to carry whole replays, and noted the links as cut. A warm chain was ready 0.8 s after the heal, but it shared peers with those links, and was not taken.

**Fix.** A hop's silence counts only for the time in which the client heard both of its ends (`silence_of_link` in `protocol/src/client/pipeline/events.rs`). The three seeds heal in 2.0 to 2.3 s.
With both fixes, seeds 101 to 200 all heal within 2.6 s.

At first every absence was taken off. Of 4,000 random worlds in which [no peer reaches another](p9f-many-bridges.md), 17 then had a wait of over 10 s, where 14 had. Only an absence of 1.5 s or more counts now, and the same 14 are left.

**Test.** `a_hop_is_not_bridged_for_a_silence_that_its_client_shared`, in the same file.

**Cost.** If two peers stay parted after the client has heard both again, their bridge goes up after the usual 1.5 s, and no longer at once.
