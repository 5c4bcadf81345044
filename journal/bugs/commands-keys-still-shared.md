# A founder could still get a key that others know

**Status:** fixed

**How it showed.** Ada had shared an invitation to the test model. After an upgrade her first real swarm had that key, and the test model's had another. Two founders
who started at once both took the key in the cache, or one failed, in 10 runs of 10. And a member who kept her swarm's `swarm.key` in `--data` founded her own with it.

**Cause.** A key whose model was not noted went to the next model, and nothing kept two processes from copying it.

**Fix.** In the cache, a key with no identity beside it is the test model's, since only that founder kept none. The copy is made under a lock. In `--data`, a key is of
the model that `swarm.json` names, whoever founded that swarm.

**Test.** `an_old_key_of_the_test_model_opens_no_other_swarm`, `an_old_key_goes_to_one_of_the_founders_who_start_at_once` and
`a_former_member_does_not_found_her_swarm_with_the_key_that_she_was_given` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** A founder with keys in the cache was killed three times within 40 ms of the start of the copy, in 120 runs, with from none to all of the files in place. Each then had the old key.
Deleting `swarm.json`, `identity.key`, `swarm.key.model` or `lock` lost no key. Two breaks: [a damaged note of the model](commands-damaged-note-of-a-key.md), and
[a founder who had joined her own swarm](commands-founder-locked-out-after-joining.md).

**Cost.** Who founded a swarm with an earlier release, and then joined another with the same `--data`, gets a new key for the first and is told so. The old one stays in
`swarm.key`, for `--swarm-key`.
