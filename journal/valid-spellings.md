# A grammar forbids only what is invalid, or has no end

**Problem.** Where a grammar forbids a valid spelling, the model's next choice is taken, and that is another value. The answer still follows its schema, so no validator tells.
Independent tests with SmolLM2 showed it for indentation, escapes, exponents, the order of keys, and strings in tags. Our own tests had only asked whether an answer was valid.

**The test.** `tests/spellings.py` draws schemas and values, has Python's `json` write them in many ways, and has `jsonschema` judge them. Six ways to answer must each accept the valid
ones, read them back unchanged, and refuse the others.

| option | result |
| --- | --- |
| llguidance's switches for blank space and `\u` | not built. They reach neither patterns, enums and keys, nor `\/`, nor exponents |
| any exponent beside the library's range, and then the validator | not built. No validator checks a tool that is not strict, so 5e3 would pass a maximum of 1 |
| a number as an intersection: well formed, above one bound, not above the other | built. All six property tests ended with the lexer's "too many expressions constructed" |
| **each number's terminal written out, digit by digit** | chosen. It is exact, and the lexer has no intersection to search |
| **strings from the pattern's syntax tree, each letter with its escapes** | chosen. Only the escapes that encoders write are allowed in names and patterns, so `\u0061` is no `a` there |

The library still decides which strict schemas are refused, and still divides by a `multipleOf` that is no power of ten.

**What the property test found on the way.**

- The library's `multipleOf: 0.25` takes 12.50 and refuses 12.5. It is now also given 0.5.
- A rule that only changes its parameter is miscompiled, or trips an assertion. So a counter is raised where the separator is.
- The lexer never goes back. In tags, a string that may begin with a bracket hides the rules for a list beside it. Such a list passes as text, and the reader decides.

**Two trade-offs, both decided by the rule.** An `integer` may be `5.0` or `2.5e6`: to forbid the point would turn the second into 2 or 25. A model that wants 3.5 there is
led to an exponent, but it wanted no valid value. And an answer's required keys come in the model's order, so a caller who wants reasons first asks for that in the prompt.
