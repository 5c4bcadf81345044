# A steering vector makes honest peers dispute, and closes the gateway

**Status:** open (waits)

**Found by** an independent test of clients' records under faults, on real processes.

**How it showed.** A request adds a vector after block 0, chosen so that block 1's honest output has all magnitudes near 2.375. `relay reference` answers it. At a prompt's position an idle swarm says `busy` after 28 s.
At a generated one the answer replays again and again, and other callers of that gateway get `busy`. If one of two holders crashes afterwards, the survivor counts as a party to a dispute, and requests get `no_holder`.
Magnitudes near 3 do none of this. Finding such a vector takes some dozens of calls for hidden states.

**Cause.** By reading: a peer takes any input row in the range that is reserved for the known-answer test for a mismatch (`on_inputs` in `protocol/src/server/rows.rs`).
`Interventions::apply` guards only the row that it has changed, and not what later blocks make of it. So each honest reader accuses each honest source.

**Tried.** Nothing yet. Every block's output could turn a reserved row into NaN, in the reference too. Or the test's rows could have a mark that no session's row can have.

**Test.** `a_steered_prompt_is_answered_or_called_invalid` in `tests/test_known_research.py`, expected to fail.

**Known issue.** A steering vector that is crafted for it can hang its answer, and get the gateway's other callers refused as `busy`.
