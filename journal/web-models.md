# No machine holds the whole model

**Decision.** A founder streams the model past its hash function once and keeps only the hashes. Volunteers take those from
the swarm, and their own blocks from the web or from peers. Requests to a peer are pipelined, as far ahead as that peer
delivered in the last second.

| measured on 32 cores with a load of 40 to 50 from other work | before (30e4102) | now |
| --- | --- | --- |
| fetching 507 MB from one peer, 200 Mbit/s at a round trip of 100 ms | 6.5 MB/s, 26% of the link | 22.1 MB/s, 89% |
| the same, 1,498 MB | | 22.8 MB/s, 91%; 93% after the first chunk |
| the same, 1,620 MB, with the new control plane (0f73665) | | 23.5 MB/s, 94%; 96% after the first chunk |
| founding a swarm of 42.5 GB from a server on loopback | needs it on disk | 40 s, 79 MB of memory, 1.5 MB of disk |
| founding it again | | 0.7 s |
| a volunteer with two of its blocks stores | | 965 MB |
| `relay reference --memory 3GB` on it, for one token on 4 threads | needs over 42.5 GB | 142 s, 2.9 GB |

```sh
scripts/measure-fetch.py MODEL.gguf --blocks 0..6      # six blocks in the shape of an 8B; real TCP, with BBR
scripts/random-checkpoint.py 70b & relay serve --span 0 --model http://127.0.0.1:8000/random-70b.gguf
```

The real Hugging Face Hub was not reached. [CHECKPOINTS.md](../docs/CHECKPOINTS.md#a-model-on-the-web) says what was tested instead.

## Where the hashes come from

A model's identity is the hash of a manifest, which lists the hash of each megabyte. Somebody must read every byte to make it.

| option | costs |
| --- | --- |
| **the founder streams it all once** | one download of the model, resumable, with nothing stored |
| use the SHA-256 that the Hub gives for each file | no download, but a range cannot be checked against it, so a peer could pass on any bytes |
| each block's first holder publishes its hashes | no extra download, but a stranger then chooses the weights, and the identity is not known at the start |

Only the first keeps the rule that nobody is trusted for weights. Its cost is half an hour for a 70B at 200 Mbit/s.

The URL is not in the manifest. If it were, a founder could aim every volunteer at any server, inside their own networks too,
and the same file at two URLs would make two swarms. So a volunteer calls only a server that its user named. For the others,
a node that knows the URL passes chunks through.

## Filling a long link

A fetch asked for one megabyte and waited for it, so each chunk cost a round trip or more. A fixed depth of 16 would fill the
link, but would leave 16 MB waiting at a slow source when the fast ones had finished. So the depth is two, plus the chunks that
came in the last second. It grows as TCP's slow start does, and a slow source holds about a second of work.

Finding a source and dialing it takes about a second at this round trip, which is why the shorter fetch stays under 90%.

## One address took every place

A node answers 64 askers at once, since each holds a chunk in memory. They were served first come, first served, so 64 idle
connections from one address kept everybody else from joining. Now the address with the most places gives one up to any that
has fewer. A fixed limit for each address would have turned away honest volunteers behind one router while places stood empty.
Whoever has 64 addresses can still take them all.

## Loading

A part was read whole before it was packed for the kernels, so a peer needed memory for one more block than it kept: 7 GB
more for DeepSeek-V3 at four bits. Now each tensor, and each expert, is read when it is packed. Loading four blocks in the
shape of Qwen3-30B-A3B, a file of 1,408 MB, peaked at 1,785 MB before and at 1,528 MB after, and took 3.5 s instead of 1.9, since
experts now load in turn. A dense block's gate and up matrices, and the head, are still in memory twice for a moment.

## Left out

Hashing is not spread over several machines, and ignores `--bandwidth`. A node that passes chunks through downloads one at a
time for each asker.

## When a source is slow

- A transfer that breaks goes on from the byte that it reached. A try that brings under 2 kB/s is fruitless. After six in a row, which take 8 s, a volunteer turns to peers.
  Headers and a founder's hashing wait for 10 minutes, if the server has answered before. The command then exits with 1.
- A slow server or peer holds nothing up if another source has the weights. At the end of a fetch, idle sources are asked for any chunk
  that has taken 4 s. Whenever no chunk has come for as long, twice as many peers are asked, and beyond 64 new ones in the place of silent ones. Only the headers, and one chunk that shows
  which model it is, must come from the server.
