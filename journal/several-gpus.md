# One peer on several GPUs

**Decided:** one process, in which `Rig` makes the GPUs one `Device`. Only the emulator has run it.

## The problem

`relay serve` took the first GPU, and left the rest idle unless its user started a peer on each.

## The options

| | one process | one command that starts a peer on each |
| --- | --- | --- |
| hops in a chain | one | one for each GPU, and behind a router each may pass through a relay |
| `--data`, `--listen`, `--announce`, `--metrics`, a forwarded port | as before | one of each for each GPU |
| `--blocks`, `--bandwidth`, the machine's memory | as before | must be divided |
| embedding, head and saved activations in the machine's memory | once | for each GPU |
| GPUs that compute at once | one | all, for different sessions |
| a GPU that is lost | costs the whole span | costs its own |

One stream is no faster either way, and a swarm lacks memory before it lacks arithmetic. So the first was built, and `cuda:N` still gives the
second. Splitting each matrix by its outputs would keep the bits and speed up one stream, but needs four exchanges in each block.

## Which GPU has which block

A span moves, and the caches of the blocks that it keeps must stay where they are. So a block's GPU follows from its number alone. The budget
says how many blocks each GPU has room for, with their full caches. Those places form a ring, and blocks go round it in their order. Any span
that fits then takes no place twice, and crosses from one GPU to another at most as often as there are GPUs.

Dealing blocks out like cards would balance as well, but rows would cross the machine's memory at every block. Taking the emptiest GPU at each load
would scatter a span as it moves.

**Not done:** the peer times one block at its start, on one GPU, so unlike cards make its first offer too fast or too slow.
