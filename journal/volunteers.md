# Volunteers: how weights spread

**Problem.** A volunteer should need only an address, and no machine should have to hold the whole model. Weights
then come from strangers and lie on disks that rot, while one wrong bit breaks the promise of exactness.

## Choices

- **The identity is the hash of a manifest**, which lists the BLAKE3 hash of each megabyte of each block. The node
  that one joins is authenticated by its address and gives that hash; after that nobody is trusted. A Merkle tree
  would spare fetching the list, but that is only 32 bytes a megabyte.
- **Parts, not files.** Byte ranges of the original would tie the protocol to GGUF's and safetensors' layouts. A
  part is a block's tensors end to end, which the founder reads straight from its own file.
- **No record of progress.** A chunk is written where it belongs, and the hashes alone say what is there. Resuming
  after a crash, mending damage and replacing an outdated file are then one piece of code, with no `fsync` and no
  lock. It costs hashing a span twice at each start: once to take stock, and once to load.
- **A protocol and connections of its own**, outside the state machines, for which a fetch is only a slow load.
  On the sessions' ordered stream, a step would wait behind a megabyte.
- **Holders are asked before the founder**, so that the founder's uplink does not limit a growing swarm.
- **The bandwidth limit lets sessions pass.** All streams share a meter. Weights are sent only when it is clear,
  8 KB at a time; other streams may run 32 KB ahead of it.
- **Speed is measured on zeros.** A peer must state its cost before it has chosen blocks, let alone fetched them.
  The kernels take the same time for any weights, so it times blocks of zeros in the right shape and format, and
  enough of them to spill the CPU's caches.
- **A file for each remembered peer.** One list for all was the first design. Volunteers on one machine shared it,
  and the last to write replaced it with a list that lacked the writer itself, which in the test of rejoining was the
  only peer left alive.

## Measured

With SmolLM2-135M-Instruct, a file of 98 MB whose head is its embedding, on loopback. [web-models.md](web-models.md) has long links.

| | |
| --- | --- |
| fetched for five blocks in the middle | 11 MB |
| fetched for five blocks at either end | 43 MB |
| fetched by a client | 31 MB |
| a fetch from a founder with `--bandwidth 200`, which is 25 MB/s | 24.9 MB/s |
| resident memory of a peer with all 30 blocks, after one short session | 153 MB |

## Left out

The measured speed is that of an empty cache, and is taken once. Old blocks are never deleted from disk. A client
does not remember peers. Nothing here has been run over a real wide-area link.
