# A card and memory together

**Decided:** one span may lie partly on a machine's GPUs and partly in its own memory, in whole blocks. That happens if the user gives both, as in
`--memory 12GB+64GB`, or names a span that is too long for the card. It has run only in the emulator.

## The problem

For Qwen3-235B's shape, `relay plan` gave 10 GB 4 blocks of 94, and 56 GB 32. A gaming PC has both, and had to choose. With `--blocks` beyond its card, it put every block on the CPU.

## The design

Both devices give the same bits, and a span could already have blocks of either kind. [Several GPUs](several-gpus.md) share a ring of places, round which the blocks go in their order.
The CPU now has places in that ring. So a span that moves never has more on the card than fits, and no block changes its device, which would cost its sessions their KV caches.

| option | for | against |
| --- | --- | --- |
| **places in the ring** | no new state, and nothing is loaded twice | a span may cross between the devices twice, at 100 µs each |
| the span's first blocks on the card | one crossing | each move of the span moves blocks, and their caches, between devices |
| experts in memory, and the rest of every block on the card | attention and prompts run on the card for all blocks | two crossings in each block, and a price for each kind of work in adverts. It is the next step, and not built |

**It is not the default.** An H200 takes 153 µs for a row in a block of Qwen3-235B, whose 130 MB a desktop's memory would deliver in about 2.5 ms. A peer advertises one speed for all its blocks, so
filling the memory unasked would make a fast peer a slow one. Whether its swarm would rather have the blocks is for placement to say, and placement cannot yet ask for more.

**The first speed that it advertises** is the mean over the two devices, by their shares of the blocks. It was the CPU's as soon as any block stayed there. A peer fits its speed to its batches afterwards.
A chain that passes only part of a divided span is priced at that mean, which can be far off either way.

**No block leaves the card for a larger KV cache.** The division is made at the useful cache of 16,384 positions, and the cache then grows only into what both memories have left.
