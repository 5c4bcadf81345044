# A proxy sees requests to this machine's other names

**Status:** open (other)

**Found by** an independent test of the operator's tools.

**How it showed.** A batch for the machine's full name or its own network address went through `all_proxy`. So did a `--model` URL with its bare name.

**Cause.** Only loopback and `localhost` are known as this machine, and in a batch its host name.

**Tried.** Nothing yet. To know the other names, one would have to look up those that are meant for the proxy alone.

**Test.** `test_no_proxy_sees_a_request_to_this_machine_s_own_name[box.home.test]` in `tests/test_batch_faults.py`, which is expected to fail.

**Cost.** None.

**Known issue.** A proxy sees a request, and its key, that names this machine by its full name or its network address, and a `--model` URL that has its host name. Use `localhost`, or put the name in `no_proxy`.
