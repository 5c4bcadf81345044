# A forbidden number is drawn again, and a rare spelling is tried

**Problem.** [Amending a number's text](overruling.md) gave digits that no token had: SmolLM2's 1918, in hundreds, became 191800. And the rules lacked valid spellings, such as
`1500e3` under a bound, or `1.918e3` as an even number. Both come of one thing: whether a number is valid shows only at its end, and a mask must decide at each token.

**Decision.** A number is judged whole. Its tokens are held back from the caller until it ends.

- Where it leaves the rules, the model finishes it apart from the matcher, for up to 24 letters. The matcher is then given the same value in its usual spelling. If it takes that, the model's own spelling stands.
- Otherwise the answer goes back to the longest start of a valid number with no exponent, and draws on under those rules. A start that allows as many digits as the model's comes first, so 1918 becomes 1900. Then comes the nearest multiple of a step, since a search of the rules found no end for multiples of 9999.
- A model that has finished its number is then allowed only the letters that end it soonest. With a plain mask, 1918 gains digits without end.

| option | result |
| --- | --- |
| amend the text | ran before: the text differs from the tokens, and the model goes on from digits that the caller never sees |
| go on under the plain mask, and never back | llguidance's own: 2.5 becomes 25, and 1918 runs to the limit |
| have the session take tokens back | not built. Confirmed rows are in running hashes, standbys and receipts, so it would change the protocol for a rare case |
| **a new session from the tokens that are left** | chosen. The old one's KV cache serves it. If the swarm is busy, it asks again for as long as a stall may last |
| longer mantissas in the rules | not built. Each digit multiplies the terminal, and no regular expression of a sane size has the multiples with exponents |
| a fork of llguidance, with a hook that judges a lexeme | not needed. The hook would also come only at the number's end, so going back would remain. Flags and a token that no model has give us the same questions to an unchanged matcher |

The same holds for [keys before a required one](bugs/grammar-many-early-keys-are-lost.md). What is left for a fork is the order of required keys after about the fiftieth, since a rule's parameter has 64 bits.

**Wrong turns.** At first only a spelling that the matcher refused was replaced. Random schemas showed that one choice of a union can take `0e-4` as it is while another drops out, so each unusual spelling is replaced now.

One flag was to tell a number from digits in a string. But a string of bounded length takes one too, so `"1.500"` would have passed a `maxLength` of 3 as 1.5. A number now takes two to four, and free text any count.

**Costs.**

- Each number that goes back takes a new session, under the turn that its answer has. It first joined the line anew, and an independent test found it waiting 49 s behind a newer request. Its drafts were wasted.
- Digits are held for up to 64 tokens, in free text beside tools too.
- An answer that `max_tokens` cuts within a number keeps the model's own digits, where a longer one might have gone back.
- A token that both ends an unusual number and begins another puts the second under the rules alone. Trained vocabularies keep digits apart from signs.
- The value is still only valid: 85 under a `maximum` of 10 is 8.
