# A proxy saw requests to this machine's other names

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A batch for the machine's full name or its own network address went through `all_proxy`. So did a `--model` URL with its bare name.

**Cause.** Only loopback and `localhost` were known as this machine, and in a batch its host name.

**Fix.** The commands and the Python client call directly any address of the machine, and any name that leads only to such addresses.
A name is looked up only if it begins with the host name or is in the hosts file. To look up all would show a name server those that are meant for the proxy alone.

**Test.** `test_only_requests_to_other_machines_go_through_the_proxy` in `tests/test_own_names.py`.

**Cost.** An alias that only a name server knows counts as another machine.
