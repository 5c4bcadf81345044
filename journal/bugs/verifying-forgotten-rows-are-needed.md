# Near the end of a large peer's KV cache, two losses can make its sound hops replay, or leave a returning holder idle

**Status:** open (waits)

**Only** in rare cases.

**Found by** reading, while [pieces](../pieces.md) were designed.

**How it showed.** A peer is the route in six pieces, and has forgotten their old rows. The client's downlink is too thin to have saved them. Two neighbouring witnesses crash, and the second starts again.
If it is back within 4 s, tokens wait for it, and so for the three pieces before it to be computed again. If it comes later, it gets no rows, and its blocks stay unverified. They are named as such.

**Cause.** The rows at a boundary have three keepers: the hop, the witness and the client. Here all three lack them.

**Tried.** The pieces start again together and in their places, so the wait is that of one prefill. To compute them in the background would take their KV cache twice, and a peer that forgets rows seldom has that.

**Test.** `test_a_second_holder_is_the_witness_again_although_its_inputs_have_been_forgotten` in `tests/test_known_pieces.py`, expected to fail.

**Known issue.** If two neighbouring second holders are lost under a long answer, the peer that is left may compute it again, and a holder that returns may stay idle.
