# After the client's own cut, a holder that is reached sooner goes unchecked

**Status:** fixed

**Found by** an independent review of a changed test.

**How it showed.** The test of [a newcomer that survives the client's cut](verifying-a-newcomer-survives-the-client-s-cut.md) failed where the old connections healed 3 s after the new one. It was then given 2 s.

**Cause.** The other holders' silence counted from the start of the cut. Only the survivor had to have answered for 3 s, and TCP's back-off can take most of that.

**Fix.** The census takes the client to be cut off if all holders of some block have fallen silent, and nobody else has answered since. No silence counts until 2 s after the next answer, by when a dial has sent
a new SYN. The usual 4 s follow. Nor is a holder forgotten in that time because its advert has expired in the cut.

**Test.** `even_if_the_old_connections_need_three_seconds_more_to_heal` and `no_cut_of_the_client_counts_against_a_holder_however_long_it_is` in `crates/protocol/tests/strangers/survivors.rs`.

**Cost.** If a holder has died in the cut, the answer goes on 6 s after the heal, and not 3. A live one that is still silent by then cannot be told from it, and a longer wait would break the 10 s.
