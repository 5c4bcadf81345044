# `relay plan` reads a decimal comma as two machines

**Status:** open (other)

**Found by** an independent test of the reports and the README.

**How it showed.** `relay plan MODEL 0,15GB` says that a model of 270 MB fits, on machines of 0 B and 15 GB. Its table does show them. `relay serve --memory` refuses the same word.

**Cause.** In `relay/src/plan.rs` a comma separates machines, and a size needs no unit.

**Tried.** Nothing yet. It could refuse a size in such a list that has no unit.

**Test.** `test_plan_takes_no_decimal_comma_for_a_list_of_machines` in `tests/test_known_sizes.py`, expected to fail.

**Known issue.** `relay plan` reads `1,5GB` as two machines. Write `1.5GB`.
