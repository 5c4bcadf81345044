# Holders that lack a session's feature are called full

**Status:** open (notices)

**Only** in rare cases.

**Found by** the first run of two real builds in one swarm.

**How it showed.** A later build's session needed a feature that no holder of blocks 4..8 had. After 30 s it was told that every one of them was full.

**Cause.** The planner passes over such holders, but the search for holes counts them. So the session has no route and no hole, which is taken for a lack of room.

**Tried.** Nothing. Every build of this wire has the only feature that there is, so no user can meet it. It must be mended with the next feature, and `a_session_is_refused_if_no_holder_has_its_feature` with it.

**Test.** `a_session_whose_feature_no_holder_has_is_not_told_that_they_are_full` in `tests/test_rolling_upgrade.py`, which is expected to fail.

**Cost.** None.

**Known issue.** Once a release has a new feature, a session that needs it is told that the swarm is busy while some block's holders are all too old.
