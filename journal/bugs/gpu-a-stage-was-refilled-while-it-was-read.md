# A prompt's product refilled a stage of shared memory while it was read

**Status:** fixed

**Found by** `compute-sanitizer --tool racecheck` on an H200.

**How it showed.** As hazards in `narrow`, `narrow_16` and `bulk`. No bit was ever seen to differ.

**Cause.** In its last superblock, `staged` fetched that superblock's sums and scales again, to the place from which it was reading them. The bytes were the same, but nothing promises what a read sees meanwhile.

**Fix.** That last fetch goes to the other stage.

**Test.** That tool on the tests of `relay-gpu`, with `RELAY_TEST_GPU=cuda`. CI has none: the emulator spoils only bytes that a copy changes.

**Cost.** None.
