# After `sudo relay members remove`, a founder's service let the member in

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A founder ran as a service, under a user of its own. With the service stopped, `sudo relay members remove eve` succeeded. The service started, and Eve got tokens.
After `sudo relay members add`, its next start waited for two other members.

**Cause.** The list was replaced by a file that only root could read, and a list that could not be read was taken for a lost one, in silence.

**Fix.** Root saves these files as the user who keeps the folder (`crates/disk/src/keeper.rs`), and so it does the locks of `members` and `pause`. Another user, who cannot give a file away, is refused.
A file of removals that is there and cannot be read stops a command at its start, and is never replaced.
Changing to the service's user for the whole command would not do: systemd keeps that user's folder in one that only root can enter.

**Test.** `tests/test_service_user.py`.

**Cost.** None.
