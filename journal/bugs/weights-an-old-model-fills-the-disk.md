# An old model's weights kept a volunteer from serving the new one

**Status:** fixed

**How it showed.** On a disk that could hold either model, a volunteer who had followed its swarm to another exited for lack of room.

**Cause.** Only the same model's parts ever made way.

**Fix.** A model that its swarm has left makes way first. See [a-volunteer-s-week](../a-volunteer-s-week.md).

**Test.** `test_only_a_model_that_its_swarm_has_left_makes_way_and_nobody_else_s_files` in `tests/test_week.py`.
