# A Hub that was down kept a peer from the weights on its own disk

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A founder with all her weights in `--data` served after 50 s if the Hub answered 503, and not in minutes if it was silent.

**Cause.** Her start waited for every attempt at the files' headers before it turned to the manifest in `--data`.

**Fix.** A peer that has that manifest waits 2 s, and then asks again in the background. A bootstrap node announces that it has the weights once the files have come.

**Test.** `test_a_silent_hub_keeps_no_peer_from_the_weights_on_its_disk` in `tests/test_web_weights.py`.

**Cost.** Headers that take longer are read twice. A slow server whose model has changed then stops no start, though none of its chunks is taken.
