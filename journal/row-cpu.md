# The CPU of a true row

## The problem

The lab's rows are 128 bytes on the socket. With rows padded to their true 16 KB, a profile gave a quarter of the CPU to the cipher and a sixth to copies.
Padding is not encoded, so that profile could not see what turned out to be as large as the cipher.

## Each change by itself

`node::tests::costs::of_a_row` passes a row of 8,192 floats between two nodes on loopback. For this table it ran with no pauses, in one build with a switch for each change, taking
the variants in turn: medians of 3,000 rows, in µs of CPU at both ends. The build was `dev` (opt-level 2), on a Xeon with AVX-512 that was busy with other work. Tenth percentiles are a fifth lower.

| | gain with all the others off | loss if it alone is off |
| --- | --- | --- |
| AES-256-GCM for ChaCha20-Poly1305 | 22.9 | 21.5 |
| packing floats on vectors, in one pass | 24.6 | 24.8 |
| unpacking them on the widest vectors | 3.6 | 2.4 |
| sealing and opening out of place, with no zeroing | 3.1 | 1.1 |
| opening a whole record where it was read | 2.7 | 0.4 |
| reading 64 KB at a time, so that a row is not pieced together | 1.6 | 1.3 |
| reserving a frame's size | 2.0 | 0.9 |
| **all: from 78.6 to 27.3** | | |

Gains under 2 are near the noise: the first column's small ones add up to more than the whole allows. With a pause of 1 ms before each row, caches are cold and wake-ups count: 195 became 128, a ping took 83, and only the first two changes could be seen.

**On real processes:** eight peers with one block each of a Llama of width 8,192, with one head of 32, a feed-forward width of 32 and random weights. Two swarms, before and after, took five
sessions in turn, and gave the same tokens. This is all of a peer's CPU, the model's too.

| µs for each hop | before | after |
| --- | --- | --- |
| a decode step | 1,254; 1,370; 1,364; 1,320; 1,470 | 1,127; 1,226; 1,206; 1,928; 1,238 |
| a row of a prompt | 492; 514; 506; 554; 483 | 401; 445; 433; 702; 446 |

The fourth pair went the other way, on a machine whose load was over 100.

## The roofline

A ping takes 11.9 µs, so the row's own part fell from 67 to 15.4. By the profile that is:

| | µs | could be |
| --- | --- | --- |
| AES-GCM, both ends | 3.7 | no less: that is 9 GB/s |
| packing and unpacking | 3.4 | about 1, if logs kept 16 bits |
| the kernel's two copies | 1.0 | no less |
| copies into the frame, and through yamux's two queues | 2.3 | 0, if buffers were passed through libp2p's streams |
| the test's own copy of the row | 1.2 | |
| not traced: pages, the allocator, TCP | 3.8 | |

The floor is about 6. What is left is under 1% of that hop's step, so it stays. Hashing a hop's input and output is not in this figure, and in the processes' profile was 1.6%.

## Choosing the cipher

| | |
| --- | --- |
| a second protocol name, beside `/noise` | The dialer sends its first message along with the name, so a listener without AES would cost a round trip |
| **a flag in the handshake's payload** | No round trip, the handshake authenticates it, and libp2p's own Noise still connects |

The handshake stays in ChaCha20. Its two final keys go to AWS-LC, which the handshake already used for X25519, and each serves only one cipher.
A test decrypts our records with `snow`'s ciphers. A private swarm's pre-shared key still adds libp2p's XSalsa20 to every byte, which was not measured.

## Wrong guesses

- That copies were the next largest cost. Four of them together gave under 4 µs. The check that each float fits 16 bits could stop early, so it ran on no vectors, and took 25.
- The first packing reserved room for all the remaining values at each run. A stranger's rows of very short runs, passed on by a client, would have taken gigabytes.
