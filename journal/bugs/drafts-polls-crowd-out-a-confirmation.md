# With drafts, repeated confirmations crowded out the awaited one

**Status:** fixed

**How it showed.** In an independent reading of [K1g's fix](k1g-a-correction-confirms-a-forged-draft.md). After two changes of route in one long wait, the session waited in vain for a confirmation, and then cut all its replicas back.
With scripted peers that took 1.9 s, where 0.5 s is enough.

**Cause.** The client kept 128 of a replica's words about its drafted rows, and each poll repeated them under a new serial. After about nine polls the list was full, and the awaited row's word was dropped.

**Fix.** It keeps one word for each row, and applies the bound only to those that are left once the session's own rows are settled (`NamedRows` in `protocol/src/client/replica/vouching.rs`).

**Test.** `words_about_later_rows_never_crowd_out_the_awaited_one` in `vouching.rs`.

**Cost.** None.
