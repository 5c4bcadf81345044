# Paths that drop large packets

## The problem

Some hotspots, VPNs and virtual machines have a smaller MTU than their hosts believe, and send no ICMP. Handshakes, pings and specs pass, and the first row does not.
With a sole holder behind an MTU of 1,280, an idle swarm refused a prompt of 50 tokens as full after 28 s. Each new connection looked healthy until its first full segment.

Linux searches for a path's MTU only under `net.ipv4.tcp_mtu_probing`, which is off, and has no such option for a socket. `TCP_MAXSEG` counts only before the handshake,
and nothing cuts up a segment that is already queued. So a stuck connection cannot be saved, and the question is how the next one differs.

## Options

Only the last was built. The first was tried with a preloaded library, and answered in 0.1 s.

| | costs | |
| --- | --- | --- |
| `TCP_MAXSEG` of 1,200 on every socket | by arithmetic, 1% of every link, and 18% of each first window and of a lossy path's rate | every sound path pays, and replays are bound by just those |
| `TCP_MAXSEG` when dialing again | nothing on sound paths | only the sender knows that it is stuck, and a peer cannot dial the client to which it sends rows or weights |
| a full packet in each handshake | 2.9 kB a connection, and a second for each on a narrow path | it changes the wire, and misses a path that shrinks later |
| **the sender writes small records (`MSG_EOR`) on its next connection with that address** | a look at `TCP_INFO` three times a second while over 1,180 bytes are unacknowledged, and none on loopback | it works whichever side dials, under every protocol, and needs nothing of the other side |

## Telling it from a cut

Connections are kept through a cut on purpose, so a socket ends itself only on proof: new data came in after its first retransmission, and two further ones failed.
A heal cannot look like that, since the next retransmission passes. Nor can a one-way cut, in which the other side only repeats itself.

Without proof, a socket that is stuck on its first full segment only notes the address, and takes that back if the segment passes. The dial beside it, or the 8 s
of `TCP_USER_TIMEOUT`, then gives the next connection. Such a note lasts for a minute. If 1,180 bytes never pass either, 496 follow.

## Telling it from loss

The first version took heavy loss for proof, since that too fails two retransmissions while the other side is heard. On [machines whose tunnels dropped packets](ten-times.md) it gave 11,860 false verdicts, and 7,379 of them went on to 496 bytes.

A narrow path never passes a large segment, and seldom loses a small one. So a socket counts the retransmissions that were followed by an acknowledgement of all that it had sent. If those are a tenth of its recent segments it concludes nothing,
and takes back the note by which it was limited. Behind a link that drops most packets, one run each had 76 false verdicts before and 1 after. A socket with no loss in its past can still give one when loss sets in,
and a path that is both narrow and that lossy is not found.

A first try at showing the fault failed: 20 sessions behind a link that drops 40% at random gave no false verdict with either build.

## Results

Real processes in network namespaces, one run each.

| | before | after |
| --- | --- | --- |
| a sole holder's link shrinks to 1,280, with rows of 8 kB; both ways must be found | `capacity` after 28 s | the answer after 4.2 s |

**A wrong guess:** the first version counted the kernel's retransmissions, passed every test with a router that drops, and still failed the case above.
Where the sender's own link refuses a packet, Linux leaves the segment unsent and counts neither a retransmission nor a probe. Only `tcpi_bytes_sent` grows.

## Left

A node that only listens, as one that fetches weights does, gives no proof, so its first fetch waits for a time-out. Other systems are left to their own detection.
