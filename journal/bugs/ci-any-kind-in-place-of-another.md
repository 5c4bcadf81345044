# The gate let a listed scenario break any kind of promise, and `flapping` 730 of them

**Status:** fixed

**How it showed.** By reading the gate's rules. `flapping` breaks 4 to 10 promises, and could have broken 730. `region-cut-shared-cores` breaks none, and could have broken 610.
The main job could have broken 16. Any of these could have been waits of a minute, or holes that a move had made.

**Cause.** The list held one sum for each scenario, and two of those had not been lowered since the bugs behind them were fixed.

**Fix.** Each entry has a count for each kind. Beyond twice those, a run may break five in all, and that gives a warning. No kind may rise or be added. The sum is held as before.
`flapping` and `region-cut-shared-cores` are listed at 10. The other sums stand, since one seed's count swings tenfold with any change of the protocol: `overload` has broken 9, 14 and 185.
Older records do not say which kinds they counted, so each was given the kinds that its latest runs broke, or else long waits. `chats`, `flapping` and the region cuts have a little room for a kind that is near.

**Test.** `test_a_listed_scenario_may_not_break_other_promises_in_place_of_its_own`, `test_the_recorded_list_lets_no_collapse_through` and `test_no_kind_and_no_share_may_rise_or_be_dropped` in `tests/test_gate.py`.

**Attacked.** Independently, with false results. The gate read only the kinds, so a run that counted `violations` of no kind, or exited with 1 and named none, passed as clean. A renamed field would have blinded it so.
Both now fail it: `test_a_broken_promise_of_no_kind_fails_since_it_could_be_a_wrong_token`. A listed scenario can still break five promises of a new kind on every run, with only a warning.

**Cost.** None.
