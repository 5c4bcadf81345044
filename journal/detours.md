# When the only member who can be dialed is lost

## The problem

In the README's set-up only the founder has an open port. Two friends behind routers held every block and had a punched connection to each other, yet all answers failed with the founder. Three things were missing:

1. A gateway reached the peer on its own machine through the founder's circuit, since their router did not hairpin.
2. A client closed a punched connection after 60 idle seconds, and could not punch it again.
3. A new client could reach the peer on its own machine, and nobody else.

## What was built

| part | mends |
| --- | --- |
| `SYNC` names the relayed peer's private addresses to a caller that is seen at the same outside address | 1 |
| a node sends a filler every 25 s on its latest eight links to relayed peers | 2 |
| a relayed peer passes circuits on over any direct connection, and a node whose relay fails or is silent for 1 s dials through all its links at once | 3, and 1 and 2 where a link is missing |

A first version left out a gateway that had used only the founder, or nobody: its client had no link to keep. Its member gossips with everybody, but listened on loopback and so could
punch no hole. It now opens a port for that, as a client does, and the client takes detours through it.

They were tested together, in network namespaces with Linux's NAT, and not one by one.

## Not chosen

- **Relayed peers as full relays, named in adverts.** An advert names one relay for everybody, but who can reach a relayed peer differs for each caller.
- **Heartbeats on links.** They would find a dead detour in 2.5 s, where TCP takes 8. But they would also drop, after a blip of 2.5 s, a link that can never be made again.
- **Detours through peers that can be dialed.** A relayed peer takes such a peer as its relay within seconds anyway, and that circuit has heartbeats.

## Left

A detour has one step. A cut of over 8 s ends a link for good while there is no relay, though both sides know the ports and could punch again at an agreed time. A `chat` that has never
spoken to any relayed peer has no link to keep.
