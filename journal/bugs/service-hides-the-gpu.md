# The service file hid GPUs, and its state was not where the manual implied

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Under systemd the peer saw no `/dev/nvidia0`. `tar` of `/var/lib/relay` saved a link, and a restored key could not be read.

**Cause.** `PrivateDevices`, and `DynamicUser`'s private folder.

**Fix.** That line is gone, and OPERATING.md says how to back up and restore.

**Test.** `test_the_service_can_see_devices` in `tests/test_saved_text.py` only reads the file: CI has no systemd.

**Cost.** The service sees the devices that any user can.
