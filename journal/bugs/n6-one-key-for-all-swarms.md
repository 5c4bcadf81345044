# N6. All swarms that one machine founded had one key

**Status:** fixed

**How it showed.** With the key from the invitation to one swarm, a client fetched the weights of a second, and ran a session there.

**Cause.** There was one `swarm.key` for each folder, and one folder for all founders without `--data`, even while another had its lock.

**Fix.** Without `--data` each model has a folder, and a second founder of the same model is refused. In one `--data`, `swarm.key.model` says which model
`swarm.key` is of, and others get `swarm-….key`. An older key stays with the model that `swarm.json` names, or if there is none, with the next.

**Test.** `each_model_has_a_key_of_its_own_and_keeps_it` and `two_swarms_run_side_by_side_but_not_one_twice` in `crates/relay/tests/swarm/founders.rs`. In
`tests/test_friends.py`, the story of an invitation to another model relied on the shared key, and now passes it by `--swarm-key`.

**Attacked.** Three ways to a shared key were left, and are [fixed](commands-keys-still-shared.md). The changed story in `tests/test_friends.py` was reviewed: it keeps
every assertion, and has one more.

**Cost.** Of several swarms that a machine founded before, only the last keeps its key, which the members of the others still know. The changelog says to
replace it.
