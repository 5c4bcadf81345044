# S13c. A crowd of strangers who answer pings delays sessions

**Status:** open (strangers)

**How it showed.** As in [S13](s13b-invented-peers-delay-sessions.md), but each of 1,000 identities answers pings, and nothing else. A new client had no token in 20 s.
They need not even answer: of 1,000 that pinged a peer once each, from one address, it still named 819 after 3 minutes.

**Cause.** A client loses a time-out on each that it tries, and to the peers they look alive.

**Tried.** S13's fix, which raises the price from one message to a connection for each identity. Left to try: peers check a crowd by [challenges](s10-posers-move-the-last-holder.md)
where it claims their own blocks, and a client asks several holders at once after a few have ignored it.

**Test.** `a_thousand_strangers_who_answer_pings_and_nothing_else_do_not_hold_up_a_new_client` and
`a_crowd_that_comes_in_person_once_and_never_answers_is_soon_found_out` in `crates/protocol/tests/strangers/false_adverts.rs`, both expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who runs hundreds of identities that answer pings and serve nobody can delay new sessions and repairs by tens of seconds,
for as long as it stays.
