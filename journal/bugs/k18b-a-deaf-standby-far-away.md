# K18b. A far client takes over 10 s to leave a hostile standby that does no work

**Status:** open (waits)

**Only** in rare cases.

**How it showed.** In [K18](k18-a-standby-overstates-its-rows.md)'s world, where every round trip takes 600 ms, once its waits were measured. A standby that takes no rows and admits that cost 10.9 to 12.9 s.
One that answers only pings once it is called on cost 13.5 s.

**Cause.** Both verdicts are counted in time-outs, and a time-out is several round trips where bulk may be ahead of the answer. The first standby is hedged after 8.6 s. The second is dropped after
three waits of two time-outs each, 10.4 s. The replay then takes 2 s.

**Tried.** Nothing yet. A hop whose status is overdue while its peer answers pings could be hedged at once. That must not set off replays at the end of a cut, when every status is overdue for a moment.

**Test.** `so_it_does_within_ten_seconds_though_the_standby_never_contradicts_itself` in `crates/protocol/tests/strangers/overstatements.rs`, expected to fail.

**Cost.** None.

**Known issue.** A hostile standby that is 600 ms from the client, and does no work when it is called on, can hold a session up for 14 s.
