# On Windows, a file named `\proc\self\exe` was run in the place of the sandbox

**Status:** fixed

**How it showed.** Under Wine, `relay chat` refused every conversation: `the model's template takes too much time or memory for it, or crashes`. On Windows itself,
another user who may write to the root of the drive could have had a program of theirs run.

**Cause.** The children for templates, tokenizers and grammars were started from `/proc/self/exe` wherever that path existed. Only Linux gives it its meaning.

**Fix.** Other systems use the program's own path.

**Test.** The step `chat` of `scripts/check-platforms`, which needs Wine and is not part of CI.

**Attacked.** Only by reading. That name is used in two places, and in both only on Linux.

**Cost.** None.
