# A stranger who was refused a circuit took others' messages with it

**Status:** fixed

**How it showed.** Found by attacking [the fix for false addresses](net-a-false-address-blocks-a-dial.md). A stranger used up its dials, and then named a relay for a node that was being dialed. All messages that waited for
that node were dropped, and it was reported lost.

**Cause.** A circuit that the limit refused ended the whole wait, whoever had begun it.

**Fix.** The message joins those that wait, and no relay is sought for it.

**Test.** `a_stranger_who_is_refused_a_circuit_takes_no_other_s_messages_with_it` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** With its dials used up, a stranger named addresses and relays before and after the true one, in four orders. The honest message always came, within 2 s.
But all that waited for a node was [still dropped at 64 MiB](net-a-stranger-fills-a-node-s-queue.md), whoever had caused it.

**Cost.** None.
