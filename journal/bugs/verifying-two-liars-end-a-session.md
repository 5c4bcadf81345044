# Two liars at once can end a session whose tokens were right

**Status:** open (strangers)

**How it showed.** The fuzzer: seed 630549 with `--drafts --liars --where-possible --patient`. A session failed after one token, which was right, with the error
that its tokens are not to be trusted. That seed has another history now. Seed 50294, with `--real-transport` for `--patient`, shows it in an answer that began on a survivor, and took two liars in turn as its witness.

**Cause.** Inferred from the history. Both holders of the verified blocks lied for 8 s, beside a sole holder. New chains kept contradicting the delivered token,
which the client blames on the sole holder.

**Tried.** No fix yet.

**Test.** `a_session_outlasts_a_spell_in_which_both_its_chains_lie` in `crates/lab/tests/simulation/known_issues/seeds.rs`, expected to fail. A change of the
protocol's draws can hide the bug from these seeds.

**Known issue.** Beside a sole holder, liars in both chains can end an answer with the error that it is not to be trusted, though its tokens were right.
