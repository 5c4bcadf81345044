# The order of an object's keys

**Problem.** A grammar that holds keys to the schema's order [loses optional ones](bugs/grammar-argument-order.md). A scripted model showed it, and other
servers report it of Qwen's coders.

| option | why not |
| --- | --- |
| any JSON object, validated afterwards | a weak model's call would fail where it is now led to a right one |
| each key as a `patternProperties` | forgets `required`, and lets a key repeat |
| a choice of all orders | 3.6 million for ten keys |
| a fork of llguidance | complete, but ours to maintain |
| **our own rules for objects and arrays, on llguidance's parametric rules** | chosen. It must open `$ref`, `allOf` and unions itself |

Only the last was built. The library still compiles each schema first, so it alone decides what is refused, and it still writes the rules for strings and numbers.

Two orders are kept on purpose, since neither loses anything. A JSON answer's required keys keep theirs, because callers put reasons before conclusions and the model is not shown the
schema. Keys that a schema does not name wait for the required ones, or a weak model would write only those.

The second did lose keys, and the first changed valid answers. [Both were given up](valid-spellings.md), with the library's rules for strings and numbers.
