# N19. A model's name steered the terminal

**Status:** fixed

**How it showed.** A name with a sequence that sets the clipboard was written by `serve`, by `status` and in an error, also after honest peers had passed it on.

**Cause.** The name was taken as it came, from a hello or from a file's name.

**Fix.** `ModelInfo::printable_name` cuts it to 128 characters and drops those that control a terminal or reorder text, wherever a name comes in. Errors and
warnings lose control characters too, since they quote files and other nodes.

**Test.** `the_name_of_a_model_steers_no_terminal` in `crates/relay/tests/swarm/commands.rs`.

**Attacked.** The other texts that a stranger gives were read: [a peer's name could still reorder a line](net-a-peer-s-name-reorders-text.md).

**Cost.** None. A model's identity does not depend on its name.
