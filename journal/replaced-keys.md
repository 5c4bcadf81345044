# Knowing that a key was replaced

**The problem.** A founder shuts a member out by deleting her key. Nothing tells the old swarm, so the old key still opens the member's peer, and her own shells still hold it.
Four fixes in a row taught `serve --invite` to see a deletion in her folder. Then an independent test sent her prompt to that member with `generate`, and found three more ways past the check.

| option | why not, or why |
| --- | --- |
| Call the folder's check from every command | A client has no `--data`, so it cannot find the folder. And `swarm.json` describes only the last run, which another model or one plain start overwrites |
| List the founders' folders in the user's state | `rm -r` of the folder, and a new start, leave no trace of the old key |
| Tell the old swarm that the key is over | The member who is shut out would be the one to obey |
| **A record for each key, of the file that keeps it** | Chosen. Whether the file still holds the key can be seen at any time, whatever changed it |

A record also notes whether a successor has run, and then names the successor's file. So the verdict outlasts the folder, and the one way back is to put the old key in the new one's place.
Folders still say what they know, since they may come from an earlier release or another machine.

**Lost is not replaced.** A key that is gone with its whole folder, or damaged, stays good: a founder with an empty disk must be able to come back by a friend's invitation.
So `rm -r` of the folder shuts nobody out until she has founded the swarm again.

**Running commands** stop only once a successor has run. A deletion by mistake, or a secret's file that is being rotated, should not take a swarm down.

**Wrong guesses.** That a key should stay good while any file holds it: a copy for `--swarm-key` is as stale as an invitation. That `relay key` should make the record: one who writes several keys
under one name, and moves each away, has replaced none.

**Not covered.** Her other machines, and a key that an earlier release replaced in a `--data` folder on which no peer has run since.
