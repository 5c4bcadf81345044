# K14d. A hole among many distant holders can be told late

**Status:** open (notices)

**How it showed.** In `second-hole.toml` with round trips of 500 ms between the regions, which vary by half, 8 of 32 seeds tell some session `no_holder` after more than 5 s. The one
that was looked at took 5.9 s. Before [K14](w4-k14-false-and-missing-no-holder.md)'s fix all of 16 seeds did.

**Cause.** Not traced. A hole is told only once holders in each region have had time to answer a dial, and on such a path one dial takes over 2 s.

**Tried.** Nothing yet.

**Test.** `a_hole_among_many_distant_holders_is_told_within_five_seconds` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** Where many holders of a block are half a second away, their loss can be called `repairing` for about 6 s before it is called `no_holder`.
