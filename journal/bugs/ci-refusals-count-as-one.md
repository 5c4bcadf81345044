# The gate passed a main job that refused nine sessions in ten

**Status:** fixed

**How it showed.** By reading the gate's rules, and then with a made-up result.

**Cause.** A run that refuses more than its `refused_max` has broken one promise, by however much. A listed scenario may break more than one, and any other passes with a warning if ten further seeds are clean.

**Fix.** Such a run is also held to its share. It fails if it refuses over 2% of its sessions more than 1.25 times its recorded `refused_share`, which is 0 unless it is listed with one, and may not rise.
`chats`, `hostile` and `shared-cores` are listed at the 0.5, 0.7 and 0.8% that they refused at 75f3700. `flapping` refused 8.6%, where its promise is 10%, and is listed at that promise.

**Test.** `test_a_run_that_breaks_refused_max_is_held_to_its_share` and `test_the_recorded_list_lets_no_collapse_through` in `tests/test_gate.py`.

**Attacked.** Independently, by reading and with the made-up results of its tests. None passed with a share over its limit. A merge could bring an older, higher share back, which is [closed](ci-no-fix-could-cost-pace.md).
Refusals that stay within a scenario's own `refused_max` are not held to any record.

**Cost.** None.
