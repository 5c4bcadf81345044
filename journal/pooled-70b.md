# A 70B on machines that cannot hold it

**Result.** A random checkpoint in the full shape of Llama 3.3 70B `Q4_K_M`, 42.5 GB, ran on eight machines with 32 GiB of
memory and 24 GB of free disk each. Four users streamed through the gateway while two machines lost power. Every token and digest
was the single-machine run's. **The promise of 10 s was missed** in both runs. **Decision:** a volunteer whose disk is full deletes
the blocks of its earlier spans, since one died of them.

| four users at once, each with 2,000 + 200 tokens | 0da15b5 | 324e43d |
| --- | --- | --- |
| sessions with the tokens and digest of `relay reference` | 4 of 4 | 4 of 4 |
| first token, s | 167, 177, 190, 196 | 116, 124, 133, 145 |
| ms a token, each session's median | 1,332 to 1,512 | 979 to 1,223 |
| ms a token, each session's mean | 1,556 to 1,743 | 1,354 to 1,550 |
| each session's longest pause, s | 6.3, 6.5, **12.3, 54.9** | 6.1, 6.6, **33.9, 63.4** |
| longest pause after the holder of middle blocks lost power | 6.5 s | **63.4 s** |
| longest pause after the holder of the last blocks lost power | **54.9 s** | under 4.5 s |
| `route` events, in all | 86 | 29 |
| blocks of each volunteer, with `--memory 20GB` | 30 | 27 |
| largest peak of a volunteer's memory | 18.1 GB | 16.5 GB |
| from starting the founder to two holders of every block | 2 minutes | 2 minutes |
| volunteers that exited by themselves | 1 | 0 |

These are the only two runs with faults. The machines were virtual, with 8 cores of an AMD EPYC (AVX-512); the same work took twice
as long on some as on others. Each had a link of 200 Mbit/s and delayed what it sent by 15 ms, which adds 30 ms to a round trip.
In the first run, other work took up to two cores on three of them, for a time that was not recorded. So the two columns do not compare the commits.

```sh
scripts/pooled-model.py found HOST                                    # on HOST, which holds no blocks
scripts/pooled-model.py volunteer HOST --memory 20GB --data DIR       # on seven others, and again after a power cut
scripts/pooled-model.py users HOST --holders 2 --out sessions.jsonl   # on HOST
scripts/pooled-model.py check sessions.jsonl --memory 4GB             # on any one machine
```

The volunteers placed themselves. A power cut ended a machine's processes without closing their connections, and its disk stayed.
The first came after 52 to 82 tokens and the second after 123 to 146, and each volunteer was started again 35 to 90 s later.

Each session of the first run was checked on one such machine, which read the weights again as it needed them: 2 to 5 minutes
a session. The second run asked the same questions, and its tokens and digests equal the first's.

## A replay takes a minute

A machine prefills about 35 positions a second through its blocks. So rebuilding the KV cache of one hop for 2,100 positions takes
about a minute, and only a standby that has caught up can keep a pause under 10 s. Seven volunteers give most blocks just two holders,
each already busy with sessions of its own, and a standby gets the time that they leave.

In the second run the first cut came 90 to 115 s after the first tokens. Its two sessions moved within 2 s to standbys that were still
behind, on one peer, and resumed one after the other. The other two sessions took about 5 s a token meanwhile. Every pause over 5 s
had a `stalled` notice. That of 33.9 s said only `repairing`, where `capacity` would have been the truth.

Nothing was changed for this. More holders would help, and so might copying a KV cache, which is 220 MB for such a hop: 9 s of this link.
Neither was tried.

## A volunteer filled its disk

After the first cut, the third holder of the first blocks moved to the middle ones, as it should. It kept its 16 GB of old weights,
fetched 15 GB more, and exited with "No space left on device". Thus one power cut cost the swarm two peers.

| option | costs |
| --- | --- |
| delete the old blocks at each move | they can no longer be passed on, a move back fetches them again, and other processes may share the folder |
| **delete them when a write finds the disk full** | the disk is full for a moment, for other programs too |

In the second run that volunteer moved after each cut, filled its disk both times, and went on to serve.

## Routes flap

Sessions left a live peer and came back within a tenth of a second, often several at once: the client had taken it for failed. That is
many of the `route` events. The likely cause is that a peer whose cores are all computing answers later than the failure detector allows,
but this was not confirmed, nor was it fixed.

## Not shown

- The weights are random, and each machine made up its own from a server on its loopback, so loading did not wait for the links.
  `volunteer --from-peers` was not run at this size.
- In a trial with `--memory 18GB` at about the first commit, seven volunteers of 26 blocks left blocks 78..80 with one holder, although they
  had room for two of every block. That trial had no faults and was stopped during its prefill.
