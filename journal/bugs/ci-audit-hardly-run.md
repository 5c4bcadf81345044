# CI ran only two of the audit's worlds

**Status:** fixed

**How it showed.** By reading. CI once ran none of the audit, and then only `apis` and `calm`. So a change could have undone what `stored`, `hangups`, `fields`, `folders` or `patience` had found, and passed.

**Cause.** Nobody knew which worlds pass on every run. Most are races on real clocks, and some show bugs that are still open.

**Fix.** Six more run in `scripts/test`. Each had held on four seeds of four with a release build, three of them on two overloaded cores, and then held twice with a debug build, once on cores that simulations kept full.
Worlds that break a promise now and then stay out, and are still to be [run by hand](../../audit/README.md) before a merge.

**Test.** `test_stored_answers_commands_hang_ups_fields_folders_and_patience_keep_their_promises` in `tests/test_audit.py`.

**Attacked.** Independently, with two broken binaries. A gateway that forgot its stored responses at each start broke promise 34 in `stored` 159 times, and one that ignored `--stall-timeout` broke 44 in `patience`
nine times. Both runs exited with 1. The other four worlds were not tried so. Where the kernel refuses namespaces, these tests [still only print](ci-skipped-tests-passed.md) `NOT TESTED`.

**Cost.** 110 s on two cores, nearly all of it waiting. With 16 cores or more it runs beside other files.
