# A founder with `--invite` lost her `--listen` and `--announce` at a restart

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Started again by `--invite --data` alone, she listened on 0.0.0.0:4001. Her friend got `no_holder`, and her router forwarded a port that she had kept shut.

**Cause.** An inviting founder's default port was taken for a `--listen` of this run, which goes before the saved one.

**Fix.** The default applies only if `--data` has no place.

**Test.** `a_founder_who_invites_keeps_her_place_and_opens_no_port_that_she_had_kept_shut` in `tests/test_comebacks.py`.

**Cost.** None.
