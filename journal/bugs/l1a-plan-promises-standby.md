# L1a. `relay plan` and the README promised three friends a standby that they cannot have

**Status:** fixed

**How it showed.** For three machines with two thirds of the model each, the plan said that each block has a standby. A third of the blocks had one holder.

**Cause.** It only added spans up. But a span is consecutive, so two holders of every block need two groups of machines that each hold the model.

**Fix.** The plan counts such groups. The README's column is now for four machines with half of the model each. The plan also says that the founder's blocks can
be taken over only if somebody else has the model.

**Test.** `a_standby_needs_two_groups_of_machines_that_each_hold_the_model` in `crates/relay/src/plan.rs`.

**Cost.** None. Beyond two chains, the count may be too low.
