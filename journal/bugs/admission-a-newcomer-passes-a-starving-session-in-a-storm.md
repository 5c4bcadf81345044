# Amid many failures, a newcomer can pass a session that has waited over 10 s for room

**Status:** open (admission)

**Only** in rare cases.

**How it showed.** The fuzzer: seeds 620443 and 621401 with `--drafts --real-transport --patient`, and 630029 with `--drafts --liars --where-possible
--patient`.

**Found by** the fuzzer, and by `flapping`. Of 7,500 further seeds with `--liars --where-possible`, 800381 and 800894 show it, and with `--drafts --patient` 820487, 820610, 820786 and 820861. None of those was traced.

**Cause.** In the first two, room was ample, and a verified prompt waited for a second holder. When one came, all clients raced for it, and a newer prompt led by under a second. That is [P9a3](p9a3-a-verified-prompt-is-passed.md).
In `flapping`, and after a holder's return, it is probably [K13](k13-starving-on-its-word-alone.md): a session that is slow to replay has been passed by up to 15 s.

**Tried.** No fix yet. A new holder's head start for those who starve would not help, since a prompt that has had no token is itself a newcomer to it. Peers would need to know how long each has waited.

**Test.** `no_newcomer_passes_a_starving_session_in_a_storm` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. It tries many draws of each world.

**Known issue.** In 3 of 4,500 simulated storms, a new request got a token while an older one had waited under `capacity` for over 10 s. One that is slow to replay on a holder that has returned can be passed by up to 15 s.
