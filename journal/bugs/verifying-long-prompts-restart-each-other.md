# On thin uplinks, long verified prompts restart each other's chains

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** Four prompts of 50 s each were sent together to six peers, with no fault. None had a token after 260 s, and each had had 6 to 18 routes.

**Cause.** A hop whose rows wait behind other sessions' counts as stuck, or as silent. If its chain could use no other holder, both chains started again after 2 to 4 s, whatever they had computed.
Their new rows then held up the other sessions.

**Fix.** Chains that take longer than a repair may are thrown away only once they have made no headway for as long as they take, or for a quarter of that if a hop is silent. With real processes the four prompts then
ended in 149 to 208 s. [Sharing the spare holder](verifying-one-loss-restarts-both-chains.md) was not enough: with that alone, one run of two still had no token.

**Test.** `a_long_prompt_is_not_begun_again_for_a_hop_that_is_silent_for_a_fraction_of_its_time` in `crates/lab/tests/simulation/liars.rs`.

**Cost.** Where such a hop has really hung, and no holder is spare, the wait is twice as long. In the simulator, whose links never make a hop silent, the prompts had 40% fewer routes and ended no sooner.
