# The Python client refused NumPy's numbers as options

**Status:** fixed

**Found by** an independent test of the client.

**How it showed.** `temperature=np.float32(0)` raised a `TypeError`.

**Cause.** Only ids and vectors were made Python's own.

**Fix.** So is any such value, as the request is written.

**Test.** `test_an_option_may_be_one_of_numpy_s_numbers` in `tests/test_client.py`.

**Cost.** None.
