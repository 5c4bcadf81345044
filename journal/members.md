# Members: one invitation each, and removals that nothing takes back

## The problem

All nodes of a private swarm shared one key. To shut one person out, the founder made a new key, and every other member restarted with it: 699 restarts in the swarm that the project is for.

## The threat

Eve was a member and has been removed. She keeps all that she was given: her invitation, any secret that all members share, every address, and her disk. She runs her own program, makes any number of node keys,
and lies about who is removed. She wants rows (as a hop), weights or sessions. The founder is off. Honest peers crash, sleep, and come back with old or empty disks, and so does the founder.
Members who are not removed are trusted, as before. The founder's key is not stolen.

## Who is a member

| option | why not |
| --- | --- |
| a new shared key, sent to all but Eve | whoever is away misses it, and any member can pass it to Eve without a trace |
| a signed list of node keys | clients and calls have a new key each time, and a member has many machines |
| a signed list of members' keys | a newcomer is refused until the list has spread, and every node needs all 700 entries |
| certificates that expire | the founder must be online to renew them |
| **a certificate in the invitation** | chosen |

An invitation holds a key of the member's own, and the founder's signature of that key, a name and a time. The member's key signs each node's key, and Noise proves that one.
Both signatures are Ed25519 from libp2p, over texts that name their kind. The founder makes the member's key, so that inviting stays one message. She could pose as a member anyway.
libp2p's pre-shared key is now a hash of the founder's public key. It still hides the port from scanners, and lets nobody in.

The check is in the transport, so messages, the DHT, weights, circuits and hole punching all pass it, and no protocol can forget it. Both sides check, so Eve is not dialed as a hop either.
The certificate rides in Noise's payload. An exchange after the handshake would have been simpler, and would have cost each dial a round trip.

## Who is removed

The first sketch was one signed list with a version. It fails on the founder's old disk: her next list has a higher version, lacks Eve, and lets Eve back in everywhere.
So each removal is signed by itself, and nodes take the union. No file that is lost, damaged or old can take one back.

A removal names a person and a time, and not a key. A founder who has lost her list can then still remove by name. An invitation names the removal that it follows, if any, and each later one voids it.
Serial numbers in the place of times fail open: with an old disk she would void the first invitation, and leave the second. At first an invitation bore the time of its making, which
[failed open under a slow clock](bugs/members-a-removal-by-a-slow-clock.md). Now the clock matters only to a founder who does not know of the name's last removal.

Each handshake compares a digest of the removals, and sends them all if it differs. A removal that comes later is passed on over every open connection.
So any two connected nodes know the same, and nothing polls. Asking a random peer every 10 s would have kept the minute too, but a client would then have gone on trusting a hop that all its other hops had cut off.

## A peer that has been away

No disk can show that it is the latest. These two worlds look alike to Bob, who starts and reaches only Carol:

1. Carol was removed while he was away, and all who know it are off.
2. Nothing has happened, and all others are off.

Without a lease from the founder no design serves in the second and refuses in the first. We refuse. A peer greets all the nodes that it knows, and is *current* once the founder has answered,
or a current node with its own invitation, or, after all have had 2 s, two other members. One removed member can then not vouch for herself, and after a power cut any three members come back by themselves.
A majority would be safer, but most volunteers are off most of the time. `--assume-current` is for two members who know better.

At first any node of the same name could vouch. A trial of the documented cure for a leak showed the hole: the thief's void invitation vouched for the new one, and got sessions and weights.

Until it is current a peer does not poll its compute, and gives no weights. So it shows as loading, and clients say that blocks have no holder.
Refusing connections was the first idea. But then a peer cannot learn of a third member from the second, and takes itself for one that cannot be dialed.

A sleep of 30 s counts as a restart, by the wall's clock, since the monotonic one stops meanwhile. A peer that has run all along but heard from nobody for 30 s asks all again before it serves, and needs no answer:
otherwise a lone peer would stop serving half a minute after the founder left.

The founder needs nobody's word while her list is whole, or no swarm could begin. If it is lost or damaged she is like any other peer, until two members have filled it in.
A client asks too, and gives all the same 2 s, but then goes on with whoever has answered. Otherwise one volunteer and one user would need the founder.

## Use and credit

A peer adds each batch's positions, and each piece of weights, to the member whom the handshake showed for that client. The asker learns whose the peer is from its own handshake, so a peer's `--name` earns nobody credit.
Clients could count too, but only peers know of replays and standbys, and a client gains by counting less. Gossiping the counts would show the work of peers that are off, at 700 entries for each peer and day;
asking costs nothing while nobody looks. A day has its own file, so a save writes only today's. No count decides anything, so a peer's word is taken.

## Measured

One run of real processes on loopback, on three cores of a crowded machine: 50 members' peers of `hashed:20` at 5 ms a block, and 8 other members' sessions of 2,500 tokens. The founder's peer was killed first.

| step | took | longest pause of any session |
| --- | --- | --- |
| removing the member of one session's middle hop | 0.65 s for the command, and 1.3 s until all 59 machines had it on disk | 0.48 s |
| stopping each other peer in turn, and starting a later build in its place | 218 s | 0.64 s |

All eight digests were the reference run's. The founder remembered all 50, so this shows little of how a removal spreads from peer to peer. A member's invitation had 261 letters.

At first a peer refused weights while it was not current. A founder who had been alone for 30 s then refused her first guest, whose own greeting had set her asking. The asker now waits for the round.

## What it cannot do

- Nodes that reach nobody who knows go on serving Eve: one side of a cut, or a peer that comes back and finds only Eve and a second member who is removed too, or was away too.
- A founder whose whole machine is put back to an old state, and who reaches nobody who knows, believes her list.
- A name was removed and added again, and the founder has since gone back to a disk from before both. If she also reaches nobody who knows, and her clock is before that removal, her next one is void.
- A client that has not heard of the removal, and reaches only Eve's peers, sends her its prompt.
- Eve keeps the weights and rows that she had. She can use another member's invitation or gateway, if given one. She can still reach a handshake, and learns the name of the member who answers.
- A swarm with one shared key cannot be changed over while it runs, since its nodes know no founder's key to check a removal by.
- The founder's key cannot be changed but by founding anew.
