# K10f. A session that waited for a replay kept a target that had lost a hop

**Status:** fixed

**How it showed.** In the sweep for [K10e](k10e-a-healed-cut-is-bridged.md), a heal took 4.4 s on seed 67. Five hops of the session's old chain were ready, and it still waited out its replay at home.

**Cause.** The target's last hop was dropped as an orphan. That made a plan due. But a session whose route is whole and replaying searches only on news, and the loss was none. So the
target stayed, and could never become ready. A hop that is refused or falls silent had the same effect.

**Fix.** A target that has lost a hop is news (`protocol/src/client/pipeline/replan.rs`). Seed 67 heals in 2.1 s.

**Test.** `a_session_that_waits_for_a_replay_searches_again_if_its_target_loses_a_hop`, in the same file.

**Cost.** A hedge that is refused asks the next holder at once, where it waited for the next news.
