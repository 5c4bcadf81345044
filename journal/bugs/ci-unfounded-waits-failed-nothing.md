# A long wait passed the gate if it was called `capacity`, even where nothing was short

**Status:** fixed

**How it showed.** By reading the gate's rules. In the scenarios that have `capacity_stalls`, a change could have hidden any number of waits of over 10 s by giving them that name.

**Cause.** The simulator counts such waits, as `unfounded_waits`, but the gate only printed the figure.

**Fix.** Each counts as a broken promise, of a kind that no scenario is listed for. At 75f3700 the gate's runs had none, among 1,656 waits that `capacity` excused.
`excused_waits` itself is still only printed: where a region is cut off and room is short, those waits are what was promised.

**Test.** `test_a_long_wait_is_not_hidden_by_calling_it_capacity_when_nothing_was_short` in `tests/test_gate.py`.

**Attacked.** Independently, by reading and with the made-up results of its tests. Six such waits fail any scenario. Up to five pass with a warning: always in a listed one, and in any other if ten further seeds are clean.
One second in which something was short excuses a whole wait, as [SCENARIOS.md](../../docs/SCENARIOS.md#scores) defines it.

**Cost.** None.
