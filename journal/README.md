# Journal

Why Relay Chain is as it is. Each file has one decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its day, and
[ARCHITECTURE.md](../ARCHITECTURE.md) describes today's. [bugs](bugs/README.md) has a file for each bug.

## The ten decisions that matter most

Read these first, in this order.

1. **[The same bits on every machine](kernels.md).** Ready engines give other bits in another batch, so we wrote our own arithmetic. Every repair and every check rests on this.
2. **[Rows go from peer to peer, in a ring](path.md).** With every hop through the client, most of a token's time was distance. The code has been rewritten since, and the ring stays.
3. **[One planner, in place of a rule for each failure](control-plane.md).** A start, a failover and a migration are one search, and a client tells each peer the whole state that it wants.
4. **[Move rows before the loss](copies.md).** No choice after a failure gets a large peer's sessions through a few uplinks in time, so standbys are sent copies beforehand.
5. **[Admit only what could be repaired](room-for-repairs.md).** A swarm refuses newcomers while it could not make up for the loss of a block's largest holder.
6. **[Waiting must not make more work](storms.md).** Late clients asked more questions, and so became later. All their questions now draw on one budget.
7. **[The DHT is enough, and gossip makes it fresher](dht-only.md).** There is no coordinator, and a swarm keeps its promises with gossip off.
8. **[A witness confirms each hop](receipts.md).** No one peer can change a verified answer, at twice the work.
9. **[A follow-up starts from its own client's KV cache](prefix-reuse.md).** No cache is looked up by its content, so nobody can poison or detect another's.
10. **[The real protocol runs in virtual time](simulator.md).** Designs are chosen by simulating 700 peers, and a failure replays from its seed.

## Repairs and admission

| | decided |
| --- | --- |
| [defaults-under-faults](defaults-under-faults.md) | how often each promise broke at the default settings |
| [failover](failover.md) | five wrong estimates behind long pauses; the slowest sessions migrate first |
| [thin-links](thin-links.md) | a peer learns its uplink from the queue that all its packets share; a client keeps a small window of bulk for a thin peer |
| [bids](bids.md) | the slowest sessions can always buy drafts, at prices that follow a peer's blocks and link |
| [defaults-gated](defaults-gated.md) | five worlds are gated as a public swarm's users run them, and all five break promises |
| [where-time-goes](where-time-goes.md) | the main job's phases, waits and busy peers: unverified, with drafts and at the defaults |
| [herd-pauses](herd-pauses.md) | a herd's long pauses are copies that never filled; having them read the standby before them cost long contexts too much |
| [bytes-a-token](bytes-a-token.md) | the roofline of bytes, and where the rest goes; no lever saves any without longer pauses |
| [uplink-budget](uplink-budget.md) | one budget for each uplink, which admission, routes and drafts read; a current copy's rows go before all bulk |
| [alarms](alarms.md) | peers tell clients of a silent neighbour; the longest pauses were far clients' deadlines, and not replays |
| [repair-tail](repair-tail.md) | what the slowest repairs wait for, and why replays are not striped |
| [outdated](outdated.md) | seven older ways to survive a loss, each taken out alone and put back |
| [replay-queues](replay-queues.md) | a quote counts the replays that a peer has accepted, and they keep their order |
| [grants](grants.md) | room is granted for a length and a pace, and counted in pages; a peer's figure cannot become a session's pace |
| [finding-a-route](finding-a-route.md) | a newcomer settles for the hops that it has asked, as old adverts always look better |
| [first-tokens](first-tokens.md) | where a slow first token's time goes; longer prompts starve on fast peers; why a half-empty swarm refused |
| [when-a-swarm-is-full](when-a-swarm-is-full.md) | an estimate from what repairs need, which broke promises in a crowd and is not used |
| [refusals](refusals.md) | refusals that say why and until when, which are not used |
| [interruptions](interruptions.md) | a batch stops between two blocks when a step has come: late steps catch up, and standbys fill idle time |
| [stalls](stalls.md) | proving the swarm whole, and not a hole; notices in slow worlds |
| [heal](heal.md) | after a cut, sessions go back to their old chains; newcomers wait; real machines still fail |
| [bridges](bridges.md) | the client passes rows on as they come, and does so before it blames anybody |
| [random-streams](random-streams.md) | each mechanism draws from its own stream; what that redraw made fail |
| [cuts](cuts.md) | the first message after a heal arrives within a second; why a region was slow to resume |
| [small-swarms](small-swarms.md) | placement by cache, room for the loss of the largest holder, and the small scenarios beside their targets |
| [mechanisms](mechanisms.md) | what each mechanism is worth, and the test that guards it; of 14 that seemed idle, eleven stay |
| [untangling](untangling.md) | parts that own their state, and glue that orders them; no history changed |

## Membership and placement

| | decided |
| --- | --- |
| [discovery](discovery.md) | why there is gossip beside the DHT |
| [gossip-cost](gossip-cost.md) | Bloom filters in syncs, and loads published by how wrong the old advert is |
| [membership-and-cuts](membership-and-cuts.md) | old reports of failure do not cross a healed cut; near contacts in other shards |
| [coming-back](coming-back.md) | a peer returns with its clock set back, or at another address |
| [cells](cells.md) | a large swarm splits into shards; 70, 700 and 7,000 peers, and the arithmetic for 100,000 |
| [growth](growth.md) | a scale model of 700 to 7,000 peers; what breaks at 100,000; why shards do not follow regions |
| [tours](tours.md) | the status and the dashboard read one peer of each shard |
| [placement](placement.md) | peers tile the model with their near and equally fast kin |
| [seams](seams.md) | spans once began and ended on an uneven grid |
| [loose-ends](loose-ends.md) | spans carry on from their neighbours' loose ends, and neighbours count by their throughput |
| [sliding](sliding.md) | a sole holder slides to close a hole; why Asia's peers were idle |
| [one-score](one-score.md) | one tuple decides whether a peer moves |

## The network

| | decided |
| --- | --- |
| [network](network.md) | how libp2p is driven |
| [client-buckets](client-buckets.md) | a client has small buckets, and swaps the nearest peers in before each lookup |
| [detours](detours.md) | links are kept, and relayed peers pass circuits on, when no relay is left |
| [routers](routers.md) | peers behind NAT, private swarms, and what libp2p's relay got wrong |
| [yamux](yamux.md) | ours stays, since libp2p's cannot bound what all connections leave unread |
| [narrow-paths](narrow-paths.md) | a socket that is stuck on a large segment has the next connection write small ones |
| [slow-start](slow-start.md) | on Linux, a socket has Reno until its first loss or long queue, since HyStart made replays crawl |
| [loss](loss.md) | a few peers measure far paths, and bulk stays at home; BBR for the bulk that must cross |
| [cpu](cpu.md) | fitting 700 processes on one machine; our own Noise and yamux |
| [standing-delays](standing-delays.md) | a peer that answers every question late counts as stuck, so sessions do not keep going back to it |
| [ten-times](ten-times.md) | 2,100 peers collapsed on 30 machines, and kept their promises on 80; 7,000 peers on 240 were exact, and slow to heal |
| [full-links](full-links.md) | clients that share a full link pace their dials and rest between their turns, so that they count as late |
| [three-times](three-times.md) | 2,100 peers on 35 machines, with lost power and a cut; plans, not dials, swamped the clients beyond it |
| [cold-memory](cold-memory.md) | freed blocks are reused first, and small ones lie in huge pages; measuring variants within one swarm |
| [coded-rows](coded-rows.md) | on a slow uplink the rows' exponents go through a Huffman code, which saves 19% and loses no bit |
| [row-cpu](row-cpu.md) | AES-GCM where both CPUs have it, and rows packed on vectors; copies mattered little |
| [wire-growth](wire-growth.md) | nodes skip what they do not know, and sessions route by features; hashes of 128 bits |
| [connections](connections.md) | a client soon hangs up on the peers that it has only tried |
| [waiting-for-a-core](waiting-for-a-core.md) | a peer times its batches by the worker's clock, since lag that passed for speed made sessions migrate and peers move |
| [swamped-heals](swamped-heals.md) | clients that are short of CPU in a region's cut: one queue for dials, fewer of them, and a costly bootstrap of Kademlia |
| [late-proofs](late-proofs.md) | a client that is short of CPU counts a missed dial towards a hole only once a later dial has been answered |

## Strangers

| | decided |
| --- | --- |
| [verify-by-default](verify-by-default.md) | who counts as a second holder, how a sole holder is passed, and verified follow-ups |
| [public-swarms](public-swarms.md) | how a client tells that a swarm is public, and how it tells the user of unverified blocks |
| [contradictions](contradictions.md) | what a client does once it knows that a peer or an answer may be wrong |
| [faulty-peers-tested](faulty-peers-tested.md) | what an independent test of faulty peers and of formats found, with its counts |
| [true answers](true-answers.md) | who decides between two holders that differ |
| [sole-holders-tested](sole-holders-tested.md) | a sole holder is held to its own earlier answers, and tested after an answer's last token |
| [witnesses](witnesses.md) | witnesses are planned, watched and repaired as a route is; what it costs to keep them cut where the hops are |
| [one-pipeline](one-pipeline.md) | witnesses became the only way of verifying: what was deleted, which promises changed, and why ordinary sessions keep their own disputes |
| [verified-herds](verified-herds.md) | why verified sessions wait when two busy peers vanish, and why their witnesses and spares now avoid such peers |
| [defaults-as-processes](defaults-as-processes.md) | witnesses beside the release on real processes: quicker, but one seed broke 77 promises, and later 270 |
| [witnesses-compared](witnesses-compared.md) | witnesses beside two pipelines in the scenarios and the fuzzer; a peer's memory for rows, and the other faults that this found |
| [receipts](receipts.md) | how one chain and its witnesses confirm a token, and settle disputes |
| [liars](liars.md) | a witness at another address; two larger designs that were weighed; suspicions that were no wrong answers |
| [leaks](leaks.md) | the leaks and ways in that stay, and why |
| [strangers](strangers.md) | hostile peers and clients: the first defences, and what they cost |
| [hostile-messages](hostile-messages.md) | only shown peers influence a token; a fuzzer that forges series of well-formed messages |
| [decoders](decoders.md) | fuzzing every decoder and both state machines |
| [limits](limits.md) | schemas are tried in a process with limits, answers are validated, requests share a budget, and slow sources are overtaken |

## Models and arithmetic

| | decided |
| --- | --- |
| [checkpoints](checkpoints.md) | real models under the same promise |
| [families](families.md) | model families are settings for shared parts; latent attention is never expanded |
| [router-ties](router-ties.md) | models with experts differ from transformers only at near ties in the router |
| [sparse-attention](sparse-attention.md) | chosen positions are gathered into a cache of their own; how blocks can share an indexer |
| [recurrent-state](recurrent-state.md) | Qwen3.5's live state is a log, and a state is kept for every 1,024 positions; how a peer charges for both |
| [row-sizes](row-sizes.md) | each boundary has a shape of its own: several streams, token ids and an indexer's picks |
| [settings](settings.md) | a checkpoint's setting that nothing has read is refused, unless it is known to change nothing |
| [arithmetic](arithmetic.md) | inputs of 12 bits, and a KV cache and activations of 16 |
| [integer-attention](integer-attention.md) | quantised models attend with keys of 12 bits and values of 8, so that tensor cores give the CPU's bits |
| [sampler](sampler.md) | Gumbel noise, drawn as a race that needs hardly a logarithm; top-k and top-p without a sort |
| [drafts](drafts.md) | a tail of drafts behind a commit point; a draft pays its price only as far as it may be wasted |
| [drafter](drafter.md) | a small model or lookup guesses, with a calibrated confidence, beside the trip; cutting KV caches back |
| [not-finite](not-finite.md) | a NaN or an overflow spreads to the end of the model, and is an error there |
| [speed](speed.md) | packed weights and waking threads: speed beside llama.cpp at the size of real models |
| [cold-steps](cold-steps.md) | huge pages for KV caches, and kernels that fetch ahead for each other |
| [codebooks](codebooks.md) | IQ2 and IQ3 stay as small as their files, and are looked up at each multiplication |
| [gpu](gpu.md) | embedded PTX with the bits of the CPU, a span to a call, and an interpreter in place of the driver for tests |
| [gpu-latency](gpu-latency.md) | routers, long contexts and products fetch ahead, and experts share a read among up to 32 rows |
| [gpu-latent-attention](gpu-latent-attention.md) | DeepSeek, Kimi, GLM and MiniMax use the GPU's kernels, made more general |
| [vulkan](vulkan.md) | a second driver, one source for most kernels, and a probe of each driver's floats |
| [several-gpus](several-gpus.md) | one peer on all of a machine's GPUs, with a ring of places for blocks |
| [card-and-memory](card-and-memory.md) | experts in memory, and then whole blocks, if the user asks for both memories |
| [gpu-slabs](gpu-slabs.md) | one kernel for every other format, from the CPU's layout |
| [gpu-gemma-and-qwen](gpu-gemma-and-qwen.md) | tables for each kind of attention, and recurrent states that stay on the CPU |
| [web-models](web-models.md) | a founder streams a model once to hash it; requests for weights are pipelined |
| [pooled-70b](pooled-70b.md) | a 70B on eight small machines, through power cuts; old blocks make way on a full disk |

## Commands and APIs

| | decided |
| --- | --- |
| [command-line](command-line.md) | the commands, and the loopback benchmark |
| [volunteers](volunteers.md) | joining with one command, and fetching weights |
| [one-clock](one-clock.md) | dates are labels; lengths of time and ages come from one crate, which Clippy enforces |
| [a-volunteer-s-week](a-volunteer-s-week.md) | a paused peer starts again in place and waits |
| [deleting-weights](deleting-weights.md) | files are known by their hashes; a model is left when no known node may run it |
| [members](members.md) | a certificate in each invitation; removals are only ever added; whose word a peer needs after an absence |
| [promises-collective](promises-collective.md) | removals, pauses and upgrades in a swarm of 50, and what 950f130b stored, checked from outside |
| [friends](friends.md) | one invitation; what the local network is asked; what agents needed; whose sampling settings count |
| [restarts](restarts.md) | `--data` pins the model; copies are found through the swarm; versions are asked for in JSON |
| [packaging](packaging.md) | one binary for old glibc, in a wheel and an archive; Windows under Wine |
| [gateway](gateway.md) | the OpenAI API and the dashboard |
| [stored-responses](stored-responses.md) | responses share chunks that are cut by content, and keys share the room |
| [fair-turns](fair-turns.md) | keys take turns at the gateway, and batches take what is left |
| [spare-work](spare-work.md) | a peer ends a batch's sessions, youngest first, when that lets any other in |
| [coding-agents](coding-agents.md) | what Claude Code, Codex and OpenCode count as life; late tools and pictures; a retry after a hang-up |
| [long-contexts](long-contexts.md) | copies that are ready; replicas that outlast refusals and turns; a price for thin uplinks |
| [api](api.md) | tool calls read off the chat template and enforced by a grammar; scoring at the speed of prefill |
| [research](research.md) | one pass for choices, endings and hidden states; steering and patching |
| [key-order](key-order.md) | a call's arguments may come in any order |
| [valid-spellings](valid-spellings.md) | a grammar forbids only what is invalid, or has no end |
| [overruling](overruling.md) | a model that wants an invalid value is overruled, and the answer says so |
| [drawing-again](drawing-again.md) | a forbidden number is drawn again, and a rare spelling is tried |
| [answer-formats](answer-formats.md) | one description of an answer's markup gives both its grammar and its reader; why no parser library |

## The lab and CI

| | decided |
| --- | --- |
| [checker](checker.md) | how strictly the promises are read |
| [prices](prices.md) | the lab prices messages and batches, and counts KV caches, by itself |
| [real-transport](real-transport.md) | TCP in the simulator, and its calibration; filler frames against slow start; no BBR for steps |
| [simulator-speed](simulator-speed.md) | where a simulation's time goes; a native build saves 8%, and little else does |
| [processes](processes.md) | the lab's runs with real processes |
| [hashed-processes](hashed-processes.md) | processes may compute the hashed model, which spares only the lab |
| [hosts](hosts.md) | the lab on several machines; what real networks showed, and a site that cannot carry its own sessions |
| [fuzzer](fuzzer.md) | worlds of every speed; what excuses a wait; the seeds that fail |
| [gate](gate.md) | one gate: the medians of every score, and redraws against a base |
| [tightening-gate](tightening-gate.md) | CI holds full-size runs to a list that only shrinks; slack; clients that share cores |
| [ci-time](ci-time.md) | what CI keeps, and what may run side by side |
| [style-anchors](style-anchors.md) | the projects that our style comes from, and what not to copy from them |
| [landing](landing.md) | a queue that halves its way to a culprit; the tests on real clocks get cores of their own |
| [luck-in-ci](luck-in-ci.md) | each failure of a test on real clocks, and its cause where that is known |

## Records

| | holds |
| --- | --- |
| [targets](targets.md) | each target that was set after 950f130b, beside its last figure, and what stands in the way |
| [audit](audit.md) | the promises, checked from outside |
| [promises](promises.md) | how often each promise to sessions was tried and broken at the defaults, `busy` and `capacity` too |
| [new-families-under-faults](new-families-under-faults.md) | the recurrent cache and the newest families, tried with faults and with other settings |
| [stray-logits](stray-logits.md) | why some random models lie further from transformers: near ties, and values of 8 bits |
| [one-judge](one-judge.md) | where each check of the audit's stories went |
| [baseline](baseline.md) | the plain design's scores, which all else is measured against |
| [main-job](main-job.md) | where the main job stood under the first control plane, simulated and as processes |
| [main-job-runs](main-job-runs.md) | the main job, commit by commit, under the second control plane |
| [benchmarks-until-950f130b](benchmarks-until-950f130b.md) | why the gate writes the manual's tables, and the figures that those replaced |
| [early-changes](early-changes.md) | the changes and fixes from before each bug had a file |

## The first control plane

[control-plane](control-plane.md) superseded these. Their measurements led to it, and commit 30e4102 holds their code, except where an entry names another.
Entries of that time use its words: a *card* is an advert, a *view* a membership table, a *cell* a shard, a *shelf* a DHT key, a *tape* an
activation log, an *order* a replica's spec, and an *exam* a known-answer test.

| | decided |
| --- | --- |
| [hops](hops.md) | tapes and orders: one mechanism for steps, replays, races and moves |
| [bursts](bursts.md) | peers refuse catching up that would wait, and repairs spread by the size of their herd |
| [levers](levers.md) | what each lever of pace is worth, and how it holds in other worlds |
| [pace](pace.md) | sessions that are behind the swarm's usual pace get the fast peers' room |
| [recovery](recovery.md) | cold, striped, staged, primed or twin; where each scenario of faults stands |
| [herds](herds.md) | primed standbys on idle peers, alarms, a second replay, and going back |
| [overload](overload.md) | headroom that follows the crowd, and no chains of scraps |
| [loans](loans.md) | a repair borrows cache that is reserved and not yet used, and takes offers rather than trying strangers |
| [reasons](reasons.md) | one rule for `no_holder`; TCP after a cut; what the fuzzer still finds |
| [strain](strain.md) | a node that wakes late does less: it slows its rings, holds newcomers, keeps more headroom, and at worst only waits; a slow replay is seen through |
| [long-prefill](long-prefill.md) | which prompts are seen through past 30 s, and what the caller sees meanwhile |
