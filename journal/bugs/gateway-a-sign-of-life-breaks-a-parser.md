# After a long prompt, Anthropic's library raised on an empty block

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** `messages.stream` had tools and an `output_format`, and its prompt took 15 s. The model called a tool, and the library raised `ValidationError`.

**Cause.** A sign of life opened a block of text, which stayed empty. The library parses each block of text by the format.

**Fix.** Under a format with tools it opens a block of thoughts.

**Test.** `tests/test_signs_of_life.py`.

**Cost.** A model with no thoughts may seem to have had empty ones.
