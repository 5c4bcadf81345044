# `--data` kept the address that an announced name once had

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After a dynamic name had changed, a founder that came back by `--data` alone announced the old address. Others got `no_holder`.

**Cause.** Only the result of the look-up was saved.

**Fix.** The name is saved too, and looked up at each start.

**Test.** `data_alone_looks_an_announced_name_up_again` in `tests/test_comebacks.py`.

**Cost.** None.
