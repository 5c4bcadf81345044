# A model that wants an invalid value is overruled, and the answer says so

Numbers are no longer amended as this page says, but [drawn again](drawing-again.md).

**Problem.** A grammar read the logits to tell whether a model had a number "in mind", and failed the request if it would have had to make that number another. The rule had
thresholds and lists of bytes, and seven commits. The last broke the test of the one before it. It also failed 9 of 24 forced calls of SmolLM2-135M, which was asked for a
percentage under a `maximum` of 1. Other servers give a call there.

**Decision.** One rule for all types. Each token is first drawn as if there were no format. If the grammar allows it, it stands, so a valid answer is never changed. If not, the
token is drawn again under the mask, and its place is listed in `overruled_tokens`. Nothing judges what the model meant.

**Numbers need more than a mask.** `3e-05` is valid under a `maximum` of 1, and most tokenizers give each digit a token. So the mask must allow `3`, and likewise `95`. If the
model then wants to stop, the mask has only ways to an exponent. No mask can keep valid answers, give a valid one always, and force no exponent.

| option | result |
| --- | --- |
| forbid what only an exponent could save | ran earlier: a valid `3e-05` became another value |
| let the grammar finish the number | ran earlier: 2.50 became `2.50000000000000055e+050` |
| fail the request | ran earlier: the 9 of 24 |
| a rule for each notation, such as -5, 1,299 or 5.97x10^24 | each broke another case |
| go back in the session, and draw the number again | not built. It needs a new session for each such number, which a full swarm may refuse |
| search the masks for a valid number | not built. The digits that only an exponent could save are too many to search |
| drop the digits from the text, and let the model write others | built. A drafter could not tell from the tokens that this had happened, so a model that drafted for itself wasted 30 of 630 rows |
| **keep the tokens, and amend the number's text** | chosen. All 24 calls are made |

Each number's terminal has a second way: a flag that no token of the model's spells, and then the numbers with no exponent. When the model is overruled after what looks like a
number, the matcher goes back to its start and tries the flag, which also tells a number from digits in a string. A number that is valid ends there. One with which the second way
can begin goes on under that way's mask, if the model wanted another digit. Any other keeps as much of its start as it can, is completed with the nearest digits, and ends. The token that ends it is one that the
rules would have forbidden, so a drafter finds the amendment from the tokens alone. A reader holds a number's text back until it has ended, so a stream retracts nothing.

The second way is bounded too, so 20 as a multiple of 15 no longer gains zeros for ever.

**Found on the way.** Top-k and top-p were applied after the mask, so they kept other tokens than with no format, and could change a valid answer. The first draw now has no mask.

**Costs.**

- The value is only valid. 2.5 becomes the integer 2.0, 95 under a `maximum` of 1 becomes 1, and 1,234,567 may become 1.
- Where a number was amended, `token_ids` and log probabilities have other digits than the text, and the model goes on from its own.
- What the caller has written cannot be amended. So a begun answer that ends in such a number still fails.
- An overruled token takes two draws.
