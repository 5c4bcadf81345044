# L1a. `relay plan` and the README promised three friends a standby that they cannot have

**Status:** fixed

**How it showed.** One case of L1. For three machines with two thirds of the model each, the plan said that each block has a standby. A third of the blocks had one holder.

**Cause.** It only added spans up. But a span is consecutive, so two holders of every block need two groups of machines that each hold the model.

**Fix.** The plan counts such groups. The README's column is now for four machines with half of the model each. The plan also says that the founder's blocks can
be taken over only if somebody else has the model.

**Test.** `a_standby_needs_two_groups_of_machines_that_each_hold_the_model` in `crates/relay/src/plan.rs`.

**Attacked.** `relay plan` was asked about files in the shapes of the README's three models. With 5.4, 12 and 29 GB a machine holds 18 of 32, 24 of 48 and 41 of 80
blocks, so four make two chains. But 8 GB held only 15 of Qwen's 48, so the column for three friends now says 8.5.

**Cost.** None. Beyond two chains, the count may be too low.
