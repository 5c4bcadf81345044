# A peer with `--model URL` could not restart while that server was down

**Status:** fixed

**How it showed.** Found by an independent test of the operator's tools. A founder and a volunteer had all their weights, and exited with `bad_input`.

**Cause.** Only a start without `--model` fell back on the manifest in the folder.

**Fix.** A start whose `--model` names the place that the folder's model came from does so too, with a warning.
It goes on asking the server. Without that, as an independent test showed, a founder never passed weights through again.

**Test.** `test_peers_that_have_their_weights_come_back_while_the_hub_is_closed` in `tests/test_web_weights.py`.

**Cost.** A server that is back may go unnoticed for four minutes.
