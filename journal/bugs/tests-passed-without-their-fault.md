# Three tests would have passed without meeting their fault, and comebacks were tried only unverified

**Status:** fixed

**Found by** a review of the kills and pauses in `tests/`.

**How it showed.** By reading. `test_kept_room.py` killed one of three peers, whether or not an answer used it. In `test_standbys.py` a short answer could end before its kill.
`test_upgrades.py` only printed how many kills had fallen within the migration. `test_comebacks.py` asked only with `--no-verify`.

**Cause.** None checked its premise. The flag dates from when a verified answer waited 240 s for a founder's old identity.

**Fix.** The first two demand a repair. The third starts again from the old files if its kill came too late, and fails after ten such attempts. Each comeback is asked for an answer both at the defaults and with `--no-verify`.

**Test.** Those four files.

**Cost.** None.
