# S3. Strangers who played a cut kept newcomers out of an idle peer

**Status:** fixed

**How it showed.** Four identities with a token each fell silent, and one "returned" every 3 s. All of 20 newcomers were refused. The allowance for
unproven starving had a like gap: a claim that was repeated just after its 4 s had ended cost nothing.

**Cause.** Each return kept newcomers out for 4 s, without limit.

**Fix.** Returns draw on an allowance of 10 s, as unproven starving does, and both charge for a word unless 16 s of quiet have followed its lease
(`server/allowance.rs`).

**Test.** `strangers_who_play_a_cut_do_not_keep_newcomers_out` and `a_stranger_who_starves_again_just_as_its_lease_ends_is_soon_not_believed` in
`crates/protocol/tests/strangers/claims.rs`.

**Cost.** Clients that come back over 10 s after the first of a heal no longer hold newcomers up, unless they starve. A stranger can use the allowance
up before a true heal.
