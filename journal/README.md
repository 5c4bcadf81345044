# Journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses. [bugs](bugs/README.md) has one for each bug.

| | decided |
| --- | --- |
| [control-plane](control-plane.md) | the control plane is a cost model, a failure detector, a planner, a scheduler and a KV store |
| [failover](failover.md) | five wrong estimates behind long pauses; the slowest sessions migrate first |
| [storms](storms.md) | a client learns of holes from answers that it gets anyway; one budget for questions; a late client brakes |
| [replay-queues](replay-queues.md) | a quote counts the replays that a peer has accepted, and they keep their order |
| [room-for-repairs](room-for-repairs.md) | newcomers are refused while the loss of a largest holder could not be repaired in time |
| [untangling](untangling.md) | parts that own their state, and glue that orders them; no history changed |
| [mechanisms](mechanisms.md) | what each mechanism is worth, and the test that guards it; of 14 that seemed idle, eleven stay |
| [grants](grants.md) | room is granted for a length and a pace, and counted in pages; a peer's figure cannot become a session's pace |
| [prefix-reuse](prefix-reuse.md) | a session starts from the KV cache that an earlier one of its client left |
| [baseline](baseline.md) | the plain design's scores, which all else is measured against |
| [main-job](main-job.md) | where the main job stood under the first control plane, simulated and as processes |
| [small swarms](small-swarms.md) | placement by cache, room for the loss of the largest holder, and the small scenarios beside their targets |
| [placement](placement.md) | peers tile the model with their near and equally fast kin |
| [restarts](restarts.md) | `--data` pins the model; copies are found through the swarm; versions are asked for in JSON |
| [packaging](packaging.md) | one binary for old glibc, in a wheel and an archive; Windows under Wine |
| [seams](seams.md) | spans begin and end on an uneven grid |
| [discovery](discovery.md) | why there is gossip beside the DHT |
| [gossip-cost](gossip-cost.md) | Bloom filters in syncs, and loads published by how wrong the old advert is |
| [dht-only](dht-only.md) | what stands in for gossip when it is off |
| [membership-and-cuts](membership-and-cuts.md) | old reports of failure do not cross a healed cut; near contacts in other shards |
| [coming-back](coming-back.md) | a peer returns with its clock set back, or at another address |
| [sliding](sliding.md) | a sole holder slides to close a hole; why Asia's peers were idle |
| [cells](cells.md) | a large swarm splits into shards; 70, 700 and 7,000 peers, and the arithmetic for 100,000 |
| [liars](liars.md) | verified sessions: two chains with no peer in common, a known-answer test, and KV caches cut back |
| [strangers](strangers.md) | hostile peers and clients: the first defences, and what they cost |
| [limits](limits.md) | schemas are tried in a process with limits, answers are validated, requests share a budget, and slow sources are overtaken |
| [kernels](kernels.md) | our own arithmetic, in one order on every CPU |
| [checkpoints](checkpoints.md) | real models under the same promise |
| [arithmetic](arithmetic.md) | inputs of 12 bits, and a KV cache and activations of 16 |
| [not-finite](not-finite.md) | a NaN or an overflow spreads to the end of the model, and is an error there |
| [gpu](gpu.md) | embedded PTX with the bits of the CPU, a span to a call, and an interpreter in place of the driver for tests |
| [speed](speed.md) | packed weights and waking threads: speed beside llama.cpp at the size of real models |
| [families](families.md) | model families are settings for shared parts; latent attention is never expanded |
| [settings](settings.md) | a checkpoint's setting that nothing has read is refused, unless it is known to change nothing |
| [web-models](web-models.md) | a founder streams a model once to hash it; requests for weights are pipelined |
| [pooled-70b](pooled-70b.md) | a 70B on eight small machines, through power cuts; old blocks make way on a full disk |
| [network](network.md) | how libp2p is driven |
| [cpu](cpu.md) | fitting 700 processes on one machine; our own Noise and yamux |
| [cold-steps](cold-steps.md) | huge pages for KV caches, and kernels that fetch ahead for each other |
| [yamux](yamux.md) | ours stays, since libp2p's cannot bound what all connections leave unread |
| [routers](routers.md) | peers behind NAT, private swarms, and what libp2p's relay got wrong |
| [real-transport](real-transport.md) | TCP in the simulator, and its calibration; filler frames against slow start; no BBR |
| [slow-start](slow-start.md) | on Linux, a socket has Reno until its first loss or long queue, since HyStart made replays crawl |
| [real-transport](real-transport.md) | TCP in the simulator, and its calibration; filler frames against slow start; no BBR for steps |
| [loss](loss.md) | a few peers measure far paths, and bulk stays at home; BBR for the bulk that must cross |
| [heal](heal.md) | after a cut, sessions go back to their old chains; newcomers wait; real machines still fail |
| [cuts](cuts.md) | the first message after a heal arrives within a second; why a region was slow to resume |
| [simulator](simulator.md) | the protocol in virtual time |
| [simulator-speed](simulator-speed.md) | where a simulation's time goes; a native build saves 8%, and little else does |
| [processes](processes.md) | the lab's runs with real processes |
| [hosts](hosts.md) | the lab on several machines; what real networks showed, and a site that cannot carry its own sessions |
| [prices](prices.md) | the lab prices messages and batches, and counts KV caches, by itself |
| [checker](checker.md) | how strictly the promises are read |
| [gate](gate.md) | the score gate, and every scenario's scores before the control plane was rebuilt |
| [tightening-gate](tightening-gate.md) | CI holds full-size runs to a list that only shrinks; slack; clients that share cores |
| [ci-time](ci-time.md) | builds overlap and Python's tests share the machine; nothing heavy runs beside a test on real clocks |
| [stalls](stalls.md) | proving the swarm whole, and not a hole; notices in slow worlds |
| [fuzzer](fuzzer.md) | worlds of every speed; what excuses a wait; the seeds that fail |
| [command-line](command-line.md) | the commands, and the loopback benchmark |
| [gateway](gateway.md) | the OpenAI API and the dashboard |
| [api](api.md) | tool calls read off the chat template and enforced by a grammar; scoring at the speed of prefill |
| [answer-formats](answer-formats.md) | one description of an answer's markup gives both its grammar and its reader; why no parser library |
| [friends](friends.md) | one invitation; what the local network is asked; what agents needed; whose sampling settings count |
| [codebooks](codebooks.md) | IQ2 and IQ3 stay as small as their files, and are looked up at each multiplication |
| [volunteers](volunteers.md) | joining with one command, and fetching weights |
| [decoders](decoders.md) | fuzzing every decoder and both state machines |
| [hostile-messages](hostile-messages.md) | only shown peers influence a token; a fuzzer that forges series of well-formed messages |
| [audit](audit.md) | the promises, checked from outside |

## The first control plane

[control-plane](control-plane.md) superseded these. Their measurements led to it, and commit 30e4102 holds their code, except where an entry names another.
Entries of that time use its words: a *card* is an advert, a *view* a membership table, a *cell* a shard, a *shelf* a DHT key, a *tape* an
activation log, an *order* a replica's spec, and an *exam* a known-answer test.

| | decided |
| --- | --- |
| [hops](hops.md) | tapes and orders: one mechanism for steps, replays, races and moves |
| [path](path.md) | a ring of peers, rather than a relay or a star through the client |
| [bursts](bursts.md) | peers refuse catching up that would wait, and repairs spread by the size of their herd |
| [levers](levers.md) | what each lever of pace is worth, and how it holds in other worlds |
| [interruptions](interruptions.md) | a batch stops between two blocks when a step has come: late steps catch up, and standbys fill idle time |
| [pace](pace.md) | sessions that are behind the swarm's usual pace get the fast peers' room |
| [recovery](recovery.md) | cold, striped, staged, primed or twin; where each scenario of faults stands |
| [herds](herds.md) | primed standbys on idle peers, alarms, a second replay, and going back |
| [overload](overload.md) | headroom that follows the crowd, and no chains of scraps |
| [loans](loans.md) | a repair borrows cache that is reserved and not yet used, and takes offers rather than trying strangers |
| [reasons](reasons.md) | one rule for `no_holder`; TCP after a cut; what the fuzzer still finds |
| [strain](strain.md) | a node that wakes late does less: it slows its rings, holds newcomers, keeps more headroom, and at worst only waits; a slow replay is seen through |
| [long-prefill](long-prefill.md) | which prompts are seen through past 30 s, and what the caller sees meanwhile |
