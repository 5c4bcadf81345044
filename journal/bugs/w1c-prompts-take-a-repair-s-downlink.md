# W1c. Newcomers' prompts took the downlink from repairs

**Status:** fixed

**How it showed.** In a trace of a [herd](w1-k8-herds.md), each replay into a rig came at 200 rows a second, and was computed as it came. In the test's world, sessions
that would resume in 5.5 s waited 12 to 14 s, because twenty newcomers asked just after their loss.

**Cause.** Compute and the uplink serve repairs before prompts. But a reader divided its downlink equally among all streams that sessions wait for
(`protocol/src/server/downlink.rs`), and a repair's quote counted the prompts likewise.

**Fix.** The replay of a session that has had tokens gets eight times the rate of a prompt, and quotes count the same weights.

A first draft gave all repairs together eight times the rate of all prompts. Run from the same moment before each loss, it took the long waits of a `chats` with
contexts of 2,000 positions and many prompts from 47 to 34 on two seeds. In five losses of smaller worlds it took 30 to 26, which may be chance.

As it is now, `two-sites` has the same five long waits on seeds 1 to 5. Before [the changes to admission](admission-prefills-begun-in-vain.md), it made
`scale::where_tokens_then_take_about_five_seconds_it_sees_only_the_notices_that_are_promised` fail: one prompt was refused at 28 s, on 1 of 10 seeds against none. That was not traced further, and the test passes with them.

**Test.** `newcomers_prompts_leave_a_downlink_to_the_replays_that_need_it` in `crates/lab/tests/simulation/replays.rs`.

**Attacked.** Independently, on 30 fresh seeds each. Long waits fell from 39 to none in the test's world, from 63 to none with three times the newcomers, and from 50 to none on real connections, with no more refusals.
Replays from a thin uplink, which cannot use their share, cost newcomers nothing. In 1,325 of the fuzzer's worlds with long prompts, the same four seeds failed before and after.

**Cost.** A prompt arrives more slowly at a peer that is being sent replays. A stranger who claims to have tokens gets the larger share, as in compute and on the uplink.
