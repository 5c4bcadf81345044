# S13c. A crowd of strangers at many addresses who answer pings delays sessions

**Status:** open (strangers)

**How it showed.** As in [S13](s13b-invented-peers-delay-sessions.md), but each of 1,000 identities answers pings, and nothing else. A new client had no token in 20 s.

**Cause.** A client loses a time-out on each that it tries, and to the peers they look alive.

**Tried.** The cheap forms are fixed: a crowd [on one machine](s13d-a-crowd-on-one-machine.md), and one that [calls once and goes](s13e-a-crowd-that-calls-once.md). The stranger now needs an address that
answers for every three tries that it costs a session, if the client [has heard an honest holder](s13f-a-crowd-names-the-honest-machine.md).

If it has not, identities that answer the peers, and give the client addresses at which nobody answers, are enough. With 150 of those and 150 at the stranger's own address, a repair took 14 to 16 s,
and some requests had no token in 25 s. Only a dial tells such a holder from the honest one. A client makes 16 at once and then four a second, so finding one among 150 takes 15 s on average.

For one who has those there is no fix with free identities. A new client knows of each holder only its advert and its address, and the stranger can make both like an honest one's. It can grant a
session and then withhold its rows, so only a try tells. With one honest holder among a thousand, that takes 500 tries on average. Making them side by side would send each prompt to hundreds of peers, in honest
swarms too whenever a few peers are slow. Challenges by other peers would not do: a stranger who has fetched the blocks passes them, and serves no client.

**Test.** `a_thousand_strangers_who_answer_pings_and_nothing_else_do_not_hold_up_a_new_client` in `crates/protocol/tests/strangers/false_adverts.rs`, and
`nor_does_one_that_makes_up_addresses_hide_such_a_holder` in `crowds.rs`, both expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who runs hundreds of identities, at as many addresses, that answer pings and serve nobody can delay new sessions and repairs by tens of seconds,
for as long as it stays. One address is enough against a client that has yet to hear from any honest holder of the blocks.
