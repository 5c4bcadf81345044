# Installing the service again emptied its settings

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The changelog says to install `relay.service` again. The manual's commands then replaced `/etc/relay.env`, with the invitation in it, and restarted nothing.

**Cause.** They were written for a first installation only.

**Fix.** They write the file only if it is empty, and an upgrade has commands of its own.

**Test.** `test_the_manual_s_commands_for_the_service_keep_its_settings` in `tests/test_upkeep.py` runs the manual's commands in a folder, with stand-ins for `sudo` and systemd.

**Cost.** None.
