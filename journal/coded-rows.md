# Rows are coded on a slow uplink

**Decision.** A node whose uplink has at most 100 Mbit/s sends every second byte of a frame of rows through a Huffman code: zlib-rs's DEFLATE, with no search for matches. It does so only to a node
whose hello says that it reads such frames, so builds mix. No bit changes. The lab's links charge a row its weight, so no scenario uses it or is credited with it.

## The problem

A home uplink is what a hop waits for: a row of 8,192 values takes 13 ms at 10 Mbit/s. Each value has a sign, six bits of exponent and nine of fraction. Only the exponent is not random, and it has under three bits of entropy.

## What it saves

`cargo bench -p relay-net --bench rows -- SmolLM2-135M-Instruct README.md` takes the model's own rows for 128 positions, at boundaries 1, 7, 15 and 29, and checks that each frame comes back whole.

| rows a frame | bytes | saved |
| --- | --- | --- |
| 1 | 1,152 | 16.7 to 18.1% |
| 8 | 9,216 | 18.6 to 20.6% |
| 64 | 73,728 | 18.9 to 20.8% |

The code's table costs a short row two points. No larger model could be had, so a wide row is taken to be like several narrow ones.

## What it costs

The coder was compiled by itself at `opt-level=3`, and timed on boundary 15's rows from PyTorch, rounded in the same way. These are medians of 200 rounds, on one core of a crowded Xeon.
A link is *even* if the saved bytes would have taken it as long as both ends take to save them.

| bytes | to code, µs | to restore | even at, Mbit/s |
| --- | --- | --- | --- |
| 1,152 | 59, and 22 at best | 10 | 22, and 53 at best |
| 9,216 | 85 | 25 | 127 |
| 16,384 | 128 | 38 | 153 |
| 73,728 | 592 | 172 | 150 |

So by arithmetic a row of 16 kB gains 2.4 ms at 10 Mbit/s, and 0.09 ms at 100, where a full link takes a tenth of a core. A small model's single row loses up to 0.05 ms there. No swarm was timed with it.

## Options

| option | outcome |
| --- | --- |
| a Rice code of the exponents, from the row's median | 12.8 to 13.0 bits a value by a count in Python. It is no smaller than this, and would be a coder of our own |
| zstd on the high bytes | 13.1 to 13.6 bits by the same count. It is probably several times quicker, but was not timed: it is a C library, and links that would gain by that have little to gain |
| coding against the row before | nothing |
| coding the values, and not the frame | it needs a second form of `Rows` in the protocol. The frame's bytes need only a guess at which of two is the exponent. Rows that have whole numbers between their floats may shift that within a frame, and then save less |
| a coder that times itself, in place of the limit | not built: one frame that waited for a core would switch it off |
| 8 bits a value, with the largest kept apart | 45% smaller, but other arithmetic, with six to eight times today's error |

## What else it touches

- **A peer [learns its uplink](thin-links.md)** from what its sockets deliver, and counts its rows uncoded. With a fifth of the bytes missing, a full link would hardly pass for full, and its estimate would not rise.
  So each connection reports its deliveries in uncoded bytes. The estimate never passes the speed that the peer was told, so under a told limit steps are quicker and bulk only takes fewer bytes.
- **A client learns nothing**, and codes only if it is told that its uplink is slow.
- **A coded frame stands for under twice its bytes**, as half of them come plain. So it is no way to fill a reader's memory.
