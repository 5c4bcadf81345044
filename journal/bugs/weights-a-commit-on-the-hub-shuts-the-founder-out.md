# A new commit on the Hub shut the founder out of its swarm

**Status:** fixed

**How it showed.** Found by an independent review, on a stand-in for the Hub. The publisher mended the chat template, and the founder's next start was refused, 3 times of 3.

**Cause.** `main` was read anew at each start, and at each renewal of a link.

**Fix.** The revision is resolved once, by `X-Repo-Commit`, and the commit is kept in `swarm.json`. Saved hashes stay under the name that the user gave, so nothing is hashed again.
If the commit is gone, as an independent test made it by a squash, the named revision is read, and the hashes decide.
A new volunteer may read a commit that differs only in its text settings, and gets those from peers.

**Test.** `test_a_founder_comes_back_to_its_commit` and `test_a_volunteer_joins_by_a_name_whose_template_has_been_mended_since` in `tests/test_web_weights.py`.

**Cost.** One more request at a first start. A folder of an earlier release learns its commit at its next start.
