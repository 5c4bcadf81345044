# S13c. A crowd of strangers at many addresses who answer pings delays sessions

**Status:** open (strangers)

**How it showed.** As in [S13](s13b-invented-peers-delay-sessions.md), but each of 1,000 identities answers pings, and nothing else. A new client had no token in 20 s.

**Cause.** A client loses a time-out on each that it tries, and to the peers they look alive.

**Tried.** The cheap forms are fixed: a crowd [on one machine](s13d-a-crowd-on-one-machine.md), and one that [calls once and goes](s13e-a-crowd-that-calls-once.md). The stranger now needs an address that
answers for every three tries that it costs a session, unless it [names the honest holder's](s13f-a-crowd-names-the-honest-machine.md).

For one who has those there is no fix with free identities. A new client knows of each holder only its advert and its address, and the stranger can make both like an honest one's. It can grant a
session and then withhold its rows, so only a try tells. With one honest holder among a thousand, that takes 500 tries on average. Making them side by side would send each prompt to hundreds of peers, in honest
swarms too whenever a few peers are slow. Challenges by other peers would not do: a stranger who has fetched the blocks passes them, and serves no client.

**Test.** `a_thousand_strangers_who_answer_pings_and_nothing_else_do_not_hold_up_a_new_client` in `crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who runs hundreds of identities, at as many addresses, that answer pings and serve nobody can delay new sessions and repairs by tens of seconds,
for as long as it stays.
