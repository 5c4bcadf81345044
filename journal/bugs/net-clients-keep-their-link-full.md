# Clients that share a full link keep it full

**Status:** fixed

**Found by** [2,100 peers on 30 machines](../ten-times.md), which broke 11,475 promises while calm.

**Cause.** A client that hears nobody dials and asks ever more. All its thrift hung on late timers, and behind a full link it is on time.

**Fix.** A process paces its dials while its link loses packets, and its clients then rest between their turns ([full-links.md](../full-links.md)).

**Test.** `test_clients_do_not_keep_their_own_link_full` in `tests/test_cut.py`.
