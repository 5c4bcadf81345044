# A neighbour's name for its model could reverse the line that `relay nearby` shows

**Status:** fixed

**How it showed.** In writing the missing test for a row of SECURITY.md. The marks that turn text from right to left were printed, just before the command that the user is told to run. Errors kept them too.

**Cause.** Both removed only control characters. The fix of N19 knew of those marks, but only for names that come over a connection.

**Fix.** All three use `ModelInfo::is_printable`.

**Test.** `a_flooded_search_ends_and_shows_few_nodes_by_short_and_harmless_names` in `tests/test_friends.py`, and `no_error_is_reordered_by_what_it_quotes` in `crates/relay/tests/swarm/commands.rs`.

**Attacked.** Independently, but only by reading. No hole was seen.

**Cost.** None.
