# N20a. `swarm.json` showed a URL's password to other users

**Status:** fixed

**How it showed.** One case of N20. The file had the model's whole URL, and mode 644.

**Cause.** It was written like any file.

**Fix.** Only its owner may read it. One that an earlier release wrote is closed at the next start.

**Test.** `a_url_is_kept_from_other_users_since_it_may_hold_a_password` in `crates/relay/tests/swarm/web.rs`.

**Attacked.** Its reproducer was run again, and held. By reading, the copies in the cache are written in the same way.

**Cost.** None.
