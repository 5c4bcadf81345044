# A wrong digit in `swarm.key` silently gave another swarm

**Status:** fixed

**How it showed.** The founder started without a word, and every invitation was dead.

**Cause.** Any 64 digits are a key.

**Fix.** The file has a fourth line with the key's fingerprint, and is refused if they disagree. A founder adds the line to a key of an earlier release.

**Test.** `a_key_with_a_wrong_digit_is_refused_even_if_an_earlier_release_made_it` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** One bit was flipped in each of its 136 bytes, and it was cut at each length. Each start was refused with the file untouched, or had the same key. Line ends from Windows are read.

**Cost.** One more line, which libp2p and earlier builds ignore. A file without it that is given to `--swarm-key` is neither checked nor changed.
