# A card and memory together

**Decided:** one span may lie partly on a machine's GPUs and partly in its own memory: first as experts, and then in whole blocks. That happens if the user gives both, as in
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
| experts in memory, and the rest of every block on the card | attention and prompts run on the card for all blocks | two crossings in each block. It came next: see [below](#split-blocks) |

**It is not the default.** An H200 takes 153 µs for a row in a block of Qwen3-235B, whose 130 MB a desktop's memory would deliver in about 2.5 ms. A peer advertises one speed for all its blocks, so
filling the memory unasked would make a fast peer a slow one. Whether its swarm would rather have the blocks is for placement to say, and placement cannot yet ask for more.

**The first speed that it advertises** is the mean over whole, split and CPU blocks, by their shares. It was the CPU's as soon as any block stayed there. A peer fits its speed to its batches afterwards.
A chain that passes only part of a divided span is priced at that mean, which can be far off either way.

**No block leaves the card for a larger KV cache.** The division is made at the useful cache of 16,384 positions, and the cache then grows only into what both memories have left.

## Split blocks

A *split* block has its experts in the machine's memory, and all else on the card. In Qwen3-235B's shape that is about 50 MB of 1,600, and with it go the KV cache and a third of the weights that a row reads.
So no block goes wholly to the CPU while the card has room for a split one, and the room that is left holds whole blocks. Those lie evenly among the split ones, so that a part of the span has the advertised mean.

| `relay plan`, Qwen3-235B's shape in Q4_K_M | blocks | whole on the card | split | on the CPU |
| --- | --- | --- | --- | --- |
| 12GB+64GB, in whole blocks only | 42 | 6 | | 36 |
| 12GB+64GB | 42 | 4 | 38 | |
| 8GB+32GB | 21 | 3 | 18 | |

The experts are in memory once, so the CPU and the card must read one layout. The rates in this table are guesses for a desktop, and were not measured.

| who computes them | for a row, which reads 90 MB | for 512 rows, which read 1,400 MB and make 77 G products | |
| --- | --- | --- | --- |
| the card, through mapped memory | 3.6 ms at the bus's 25 GB/s | at least 56 ms | slower for a token than the CPU alone |
| the CPU | 1.8 ms at 50 GB/s | 150 ms at 0.5 T products a second | |
| the card, after a kernel has repacked them | | 56 ms, and 8 to repack | a second packer for each format |
| **both, the card from [the CPU's layout](gpu-slabs.md)** | the CPU's | about 50 ms | |

The visited experts are sorted by their rows. The CPU's threads take them from the least visited end, and one more thread has the card fetch and compute them from the other, until they meet. That needs no estimate of the
bus or the cores, and cannot change a bit. An expert with fewer than eight rows is never fetched, since the CPU waits only for its weights. The experts are pinned if the driver allows it, and a copy then needs no CPU.

By those rates a token is 1.4 times faster than on the CPU alone at a short context, and a prefill of 512 rows 4 times. A long context adds to both, since attention is on the card. Twice for a token would need the most used experts on the card,
which random weights cannot show, and eight times for a prefill needs passes of over 1,000 rows. Neither is built. Nor do a copy and the products before it overlap.

**Blank weights flattered every mixture.** A peer times a block of zeros before it has any weights. Its router then tied, so all rows chose the same experts, which stayed in the CPU's cache, and a batch seemed to cost little more than a row.
The blank router is now random, and each timed row is new. That holds for peers without a GPU too.

**The first version could deadlock**, by a reading of the code; two stress tests did not make it happen. A pass holds the lock on the card's working memory, and its CPU share ran on the process's rayon threads, which take up other jobs while they wait. Another pass or a head would then wait for that lock beneath its holder.
That share now has threads of its own, at the price of starting one thread for each such pass.
