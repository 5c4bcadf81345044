# A founder's early backup, restored elsewhere, had no way into her swarm

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** She founded, invited and backed up, and then friends joined. Restored at another address, her peer met nobody. `members remove` succeeded with no warning, and removed nobody. `--members --join FRIEND` was refused.

**Cause.** Such a backup knows no peer, and the peers know only her old address, so somebody must name one. But a command that named a node did not load the founder's key.

**Fix.** `--members --join ADDRESS` takes the key that her folder keeps, and the folder remembers that address. `remove` warns if it has told no peer but her own.

**Test.** `a_founder_s_early_backup_finds_her_swarm_from_another_machine` in `tests/test_founder_s_faults.py`.

**Cost.** None. She must still ask a member for an address.
