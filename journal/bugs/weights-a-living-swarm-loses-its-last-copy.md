# A swarm that still ran lost its last copy

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A friend moved his peer to another swarm, on the same port. Ada tried that once with `--disk`, and it deleted blocks of the first swarm that nobody else had. With three named nodes the opposite happened: 24 of 38 volunteers kept a model that all had left, and exited.

**Cause.** One address spoke for the whole swarm: the one that had answered first.

**Fix.** The record has all named nodes, and the peers that were met. All are asked before each deletion. The model is left only if a named node runs another, and none may still run it. Peers that share a place for weights share its records.

**Test.** `test_a_model_stays_while_a_peer_that_is_remembered_may_run_it` and `test_a_model_is_left_whichever_of_the_named_nodes_says_so` in `tests/test_week.py`.

**Cost.** One remembered peer that stays behind keeps the old model on the disk, and a volunteer holds fewer blocks meanwhile. Silent peers delay a deletion by a dial's time-out. A swarm whose known nodes are all off or out of reach, but for one that has moved on, still passes for left.
