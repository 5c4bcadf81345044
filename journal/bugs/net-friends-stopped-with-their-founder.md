# Friends behind routers stopped when their founder was lost

**Status:** fixed

**How it showed.** Two friends held every block, and only the founder could be dialed. When it was killed, the answer under way failed, and so did every later request.

**Cause.** A gateway reached the peer on its own machine only through the founder, idle links were closed, and nobody but a relay passed a circuit on.

**Fix.** Links, detours, and addresses at home: see [detours](../detours.md).

**Test.** `friends_behind_routers_go_on_without_their_founder` in `tests/test_nat.py`.
