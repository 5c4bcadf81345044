# A founder asked the Hub once for each MiB, and exited at its limit

**Status:** fixed

**How it showed.** Against an imitation of the Hub that signs links for one range, founding a model of 3.4 GB made 3,048 requests and ended with a 429. `:Q4_K_M` was refused beside a `UD-Q4_K_M` file.

**Cause.** Links were resolved with a range, a 429 was retried for only 8 s, and a tag had to match exactly one file.

**Fix.** A file that redirects is resolved once more, with no range, and the same model now takes 12 requests in all. The first request keeps its range, since a plain server would begin to send the whole file. The `RateLimit` header is obeyed. A tag takes the plainest name, and no projector.

**Test.** `tests/test_hub.py`, and `a_tag_names_the_plainest_model_that_has_it`.
