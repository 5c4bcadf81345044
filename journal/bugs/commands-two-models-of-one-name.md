# An error said that a swarm runs `m`, but the node runs `m`

**Status:** fixed

**How it showed.** "--data belongs to a swarm that runs `tiny`, but the node to join runs `tiny`", when the two had different files.

**Cause.** Models are compared by their ids and shown by their names, and a name is only that of a file.

**Fix.** Both errors that name two models say so when the names are equal, and give the two possible reasons.

**Test.** `two_models_of_one_name_are_told_apart_in_errors` in `crates/relay/tests/swarm/restarts.rs`.

**Attacked.** Only read. Nothing was found.

**Cost.** None.
