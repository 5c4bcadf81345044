# A faulty peer's scores were served after it had been convicted, or had left

**Status:** fixed

**Found by** an independent test of verified sessions.

**How it showed.** A faulty sole holder scored a prompt, was convicted and left. Two sound holders then served, and the prompt still got 99 wrong scores of 99.

**Cause.** `ScoreCache` kept scores for 10 minutes, with no note of their peers.

**Fix.** Scores note the peers whose work no witness has confirmed. They are recalled only for a session whose route has those peers, unless one has been named a liar since. That leaves a peer that is restarted under its old identity, so the new pass must also reproduce the row at which it takes over. Otherwise the prompt is scored from its start. Recalling only as far as the KV cache is reused was not built: that is known only after the pass, which would then often be made twice.

**Test.** `test_a_faulty_peer_s_scores_do_not_outlast_it` in `tests/test_faulty_peers.py`.

**Cost.** A session that is begun and dropped where the route has changed, and 8 bytes for each score.
