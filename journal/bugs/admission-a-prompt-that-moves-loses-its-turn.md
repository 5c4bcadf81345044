# On very slow peers, a long prompt can wait far longer than its queue explains

**Status:** open (admission)

**Only** on slow machines or links.

**Found by** the fuzzer: seed 910371 with `--drafts --real-transport --patient`, and 920026 with `--drafts`.

**How it showed.** First tokens came after 776 and 70 s, where those worlds' costs allow 633 and 64 s. Both prompts showed their progress.

**Cause.** In 910371 a prompt that was a quarter done moved to one hop on a peer of its chain. The new replica began again, and two later prompts had their first tokens minutes before it.
In 920026 a prompt followed another on the same peer, and then shared it with that one's steps.

**Tried.** No fix yet.

**Test.** `a_long_prompt_on_very_slow_peers_has_its_first_token_in_time` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. Seed 910371 fails in 5 of 12 draws.

**Known issue.** Where a token takes over a second, a long prompt that moves to other peers can be passed by later ones, and wait many minutes for its first token.
