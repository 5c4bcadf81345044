# K14e. In rare storms a notice is still false or late

**Status:** open (notices)

**How it showed.** In 7 of the fuzzer's seeds `1000000..1020000`, and 11 of the next 20,000 with `--patient`. About half say `no_holder` over 5 s into a hole. Most
others say it while every block has a holder. Two say `repairing` of a chain that is sound.

**Cause.** Not traced. Most have a freeze, a cut or a slow spell just before.

**Tried.** [K14](w4-k14-false-and-missing-no-holder.md)'s fix mended the seeds that were known. Some of these passed before it, but any change of the protocol
changes a seed's history, so that does not show a cause.

**Test.** `notices_are_true_and_in_time_in_every_storm` in `crates/lab/tests/simulation/known_issues/notices.rs`, expected to fail.

**Cost.** None.

**Known issue.** When several faults overlap, `no_holder` is now and then said some seconds late, or said although every block has a holder.
