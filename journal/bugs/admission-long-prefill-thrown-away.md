# A long prefill was refused at 28 s if a replacement had a backlog just then

**Status:** fixed

**How it showed.** In `cpus.toml`, a prompt of 385 tokens had 325 done when it lost a peer at 25 s. One holder of two blocks answered `Backlogged`
twice, and at 28 s the session ended as `busy`. A prompt that is long by itself should be seen through.

**Cause.** `refusal` (`protocol/src/client/session/first_token.rs`) ended every session that was being refused by peers at its last chance, however long its prompt.

**Fix.** A long prompt that has had a chain is refused then only if the holders are full. Otherwise it waits, told `capacity`.

**Test.** `a_prefill_that_advances_is_never_refused_and_a_full_swarm_refuses_at_once` in the same file.

**Attacked.** Only with `cpus.toml` on six fresh seeds: none of 780 sessions was refused, and no promise was broken. No backlog was aimed at the last chance.

**Cost.** None.
