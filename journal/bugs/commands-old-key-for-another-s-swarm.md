# A former founder who had joined another's swarm was given her old swarm's invitation

**Status:** fixed

**How it showed.** Found by attacking [the fix for a founder who had joined her own swarm](commands-founder-locked-out-after-joining.md). She took her `--data` into another's private swarm of the same model,
and later gave `--invite` alone. Her peer then called that swarm with her old key, and printed an invitation with it.

**Cause.** `swarm.json` said that its swarm was private, but not which one it was.

**Fix.** It holds a hash of the key, and the folder's own key is used only if it is that one. Otherwise she is asked for the invitation.

**Test.** `a_former_founder_who_has_joined_another_s_swarm_is_not_given_her_old_key_for_it` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** With 40 random series of 12 steps on one folder: founding either of two models, joining three others' swarms, `--invite` alone, and deleting `swarm.json`.
Each invitation had the right key, and she was refused just where the swarm was another's.

**Cost.** `swarm.json` has one more field, which earlier builds pass over. A founder who last came back by a friend's invitation with an earlier build must give that, or `--swarm-key`, once more.
