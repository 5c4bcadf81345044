# An old invitation sent a founder's prompt to the member whom she had shut out

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** One of her shells still had the old invitation. `generate` fell back on a remembered peer, which was that member's. `serve --data` served him again, and her usual command then no longer started.
Even `serve --invite` was let through after `relay key`, another model in the folder, or a start without `--invite`.

**Cause.** Only `serve --invite` checked, and it worked the answer out from the folder's last run. A client knows of no folder.

**Fix.** [The user's state records where each key is kept](../replaced-keys.md), and every command asks it before it uses a key. A command with no key does not fall back on a private swarm's peers.

**Test.** `crates/relay/tests/swarm/replaced_keys.rs`.

**Cost.** A founder who has deleted her key by mistake must delete two more files to rejoin. A running command reads one small file each second.
