# A hop escaped blame by missing a poll now and then

**Status:** fixed

**How it showed.** In one draw of `nor_on_any_of_thousands_of_seeds`, a peer that withheld its outputs also missed four deadlines in one wait. The session went back to it each time, and waited for over 10 s.

**Cause.** A hop's delay was added up from one status to the next. The time of a poll that it left unanswered counted against nobody.

**Fix.** That time counts when the hop leaves the route, up to a second (`Delays::on_left_route`).

**Test.** `a_hop_that_comes_back_no_further_answers_for_the_poll_that_it_missed_but_not_for_a_whole_freeze` in `crates/protocol/src/client/replica/delay.rs`.

**Cost.** None was measured.
