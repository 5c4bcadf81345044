# The promises to sessions, checked from outside

A check that shares no code with the protocol or the lab recorded what clients sent and got, on real processes under load and faults, and held the record to the brief and the manual.
[promises-collective.md](promises-collective.md) does the same for members, pausing, upgrades and stored data. [defaults-under-faults.md](defaults-under-faults.md) has the earlier checks, which did not judge `busy`.

**No token, digest, score or hidden state was wrong in a verified block, and no stored response was lost.** Tokens were wrong where a faulty sole holder computed a block that the answer had named as unverified.
Waits passed 10 s beside faulty peers, on paths that had just become narrow, and in one long replay. `capacity` is sometimes said where a holder is lacking, and `busy` at half of the room that the manual gives.

## The table

33d81159 had 83 swarms, 8,328 requests and 1,501 faults. The last build, c47a6c3f, had the same 83 with other seeds, 8,172 requests and 1,474 faults, under the same checker.

| promise | counts | 33d81159: tried | broken | c47a6c3f: tried | broken |
| --- | --- | --- | --- | --- | --- |
| **Exact** (brief): tokens and digest are `relay reference`'s | tokens | 903,451 | 0 | 928,161 | 0 |
| VERIFIED: so they are beside faulty peers, but in blocks that were named as unverified first | tokens | 250,138 | 0 | 217,383 | 0 |
| **In order** (brief): `generate` numbers them 0, 1, 2… | tokens | 209,410 | 0 | 208,107 | 0 |
| GATEWAY: an answer that ends normally is whole, and its text, calls and usage are the reference's | answers | 5,681 | 0 | 5,651 | 0 |
| GATEWAY: a stored response stays | responses | 937 | 0 | 962 | 0 |
| **Survives** (brief): no answer fails while its client lives, but as not to be trusted or as spare work | answers | 6,543 | 0 | 6,494 | 0 |
| **Resumes in 10 s** (brief), while every block has a sound holder with room | waits over 1 s | 1,779 | **11** | 1,698 | **26** |
| **Explicit** (brief): a stall is told within 5 s | waits | 610 | 0 | 513 | 0 |
| a hole is called `no_holder` | waits | 89 | 0 | 127 | 0 |
| `no_holder` is true | notices | 866 | 0 | 699 | **12** |
| `capacity` is true | notices | 79 | **13** | 70 | **9** |
| `"lacks":"holder"` is true | notices | 826 | **2** | 742 | **6** |
| a first token or a refusal comes within 30 s | requests | 7,645 | 0 | 7,549 | 0 |
| `busy` is true | refusals | 1,306 | **2** | 1,280 | **13** |
| a refusal for want of holders is true | refusals | 89 | 0 | 89 | 0 |
| statuses, `Retry-After` and exit codes are the listed ones | ends | 2,491 | 0 | 2,488 | 0 |
| **Old sessions first** (brief): nobody asks and is served while one starves, after 10 s under `capacity` | pairs | 600 | 0 | 696 | 0 |
| LIMITS: nor after 6 s of any wait that passes 10 s | pairs | 1,146 | 0 | 1,275 | **10** |
| SHARING: spare work gives way to another gateway's request | requests | 199 | 0 | 211 | 0 |
| **Covered** (README): a move makes no hole | moves | 50 | 0 | 54 | 0 |
| no hole is left at the end | swarms | 43 | 0 | 43 | 0 |
| VERIFIED: two holders were running for each verified token | 1 token in 16 | 42,353 | 0 | 40,994 | 0 |
| each block has a `witness` other than its hop, or is named, but for gaps of 64 tokens | tokens | 815,079 | **3** | 792,111 | **1** |
| `unverified` is true, and `verify` never falls back | notices, ends | 7,364 | **3** | 7,004 | **21** |
| a `route` covers all blocks in order | routes | 12,109 | 0 | 12,430 | 0 |
| no sound peer is named a `liar` | notices | 759 | 0 | 802 | 0 |
| a convicted peer serves that client no more while it is faulty | answers | 216 | 0 | 167 | 0 |
| a wrong answer whose sole holder is convicted or replaced does not end normally | wrong answers | 102 | 0 | 113 | 0 |
| LIMITS: a sole holder that turns faulty is found out in 10 s | wrong answers | 21 | 0 | 22 | 0 |
| no node exits or panics by itself | processes | 1,187 | 0 | 1,149 | 0 |

| beside the table | 33d81159 | c47a6c3f |
| --- | --- | --- |
| choices with log probabilities, scored prompts, embeddings and hidden states, with shared prefixes, beside faulty peers and unverified requests | 2,770 results, none wrong | 3,096, none wrong |
| drafts: tokens that the gateways got beyond one a trip, and wrong guesses. The rows for exactness include them | 224,000 and 256,000 | 217,000 and 268,000 |
| coded rows: the bytes that SmolLM2's first hop saves at `--bandwidth 50`, beside 500, with the reference's digests | 18.2% | 18.7% |
| narrow paths: a machine's packets of over 1,000 to 1,400 bytes are dropped | 18 times, with no wait over 10 s | 16 times, **3** with such waits |

## What broke

| what | 33d81159 | c47a6c3f | it is |
| --- | --- | --- | --- |
| wrong tokens or a wrong digest, from a faulty sole holder. The brief allows none | 102 answers; 55 ended normally | 113; 54 | [known](bugs/k1b-a-hop-computes-wrongly.md). Each had named the block before its first wrong token. Two were follow-ups on a KV cache that was spoilt before its peer was cured |
| a wait of over 10 s after a lie, with one sound holder left | 10 | 18 | against the brief, and mostly by design: VERIFIED.md waits if that holder has lied too. One lasted for all the 38 s that it was watched. A convicted peer that then freezes costs 10 to 11 s. Not all were traced |
| a newcomer passed such a wait | 0 | 7 | [known](bugs/admission-a-newcomer-passes-a-verified-answer-that-lacks-a-holder.md) |
| a wait of over 10 s among sound peers, in a replay | 1, of 11.4 s | 0 | [known](bugs/k7-cold-replay.md): 6,566 positions |
| a wait of over 10 s after a holder's or the gateway's path became narrow | 0 | 8, of 10.6 to 12.4 s | **new, with no bug file or test yet.** NETWORKS.md says "a few seconds". The likely cause is the 8 s after which [a stuck connection ends](narrow-paths.md) if it has no proof |
| in those seconds: a false `no_holder`, a false `"lacks":"holder"` or `unverified`, a newcomer who passed | 0, 2, 0 | 12, 12, 3 | the same. The holders were up, and their rows did not arrive |
| a wait of over 10 s under a true `capacity`. The table does not count it | 29 | 33 | faults had left less KV cache than the running answers needed. No newcomer passed them |
| `capacity` beside free room | 13 | 9 | **[new](bugs/notices-a-stopping-last-holder-is-called-full.md)**: the last holder was stopping or had lied, or a dispute was open |
| `busy` at 51 to 74% of the room that OPERATING.md's sizing gives | 2 | 13 | **new, with no bug file or test yet.** Three came from five holders of 2,048 positions, under sessions of 500 to 900. Twelve came from three holders of 16,384, 20,000 and 32,768, under answers of which some had no limit. Peers keep places for whole sessions, which may be the cause |
| a `witness` event had a gap for over 64 tokens | 3 | 1 | the tokens were exact, and a second holder was running. The event probably leaves out a suspect whose receipts still count |
| `"lacks":"holder"` or `unverified` beside two holders, otherwise | 3 | 15 | doubtful. In 16 a holder may have signed that it would move, which does not show from outside. In 2 one was slowed tenfold |

The builds differ in their transport, so each then ran the other's two seeds with narrow paths, and a fifth. Those six swarms are not in the tables. None had a wrong token, or a wait that the checker counts against the 10 s.
33d81159 too gave false notices there, and had four newcomers pass a wait of 10.4 s. So this does not show that the last build is worse, and the runs are too few to rule it out.

## Method

Each node was a process in a network namespace of its own, on six cores that other work also used. Swarms were public, so verifying and drafts were at their defaults. Peers were given a span or blocks, an emulated delay, and in some swarms a KV cache.

- **Load.** 3 to 30 peers, with one, two, three and unequal holders. Up to 16 callers used chats, responses, messages, Ollama's API and a new `relay generate` for each request, with follow-ups, forced calls, hang-ups and answers with no limit.
  Three swarms ran SmolLM2-135M, and the rest the seeded model. Some had a right or a wrong drafter, 40 ms round trips, uplinks of 4 or 10 Mbit/s, or a gateway that asked only for spare work.
- **Faults.** Peers, gateways and the bootstrap node were killed, stopped, paused, slowed, cut off in one or both ways or as a region, and restarted with kept, old and empty disks. All holders of a block but one died, or a small one took the place of all.
- **Faulty peers** were the unchanged program with one weight changed in its memory, for 20 ms to the whole run, in up to three peers at once. In 40 small swarms, one came and went beside none, one or two sound holders.
- **What was true** came from the faults, the requests, and the peers' `serving` and `offer` events, and never from a client's belief. The 10 s are counted as in [SCENARIOS.md](../docs/SCENARIOS.md), with witnesses as part of the route, and 0.3 s of slack.
- **Room** was computed from OPERATING.md's sizing, the live holders' KV caches, and each open request's prompt and limit. On 33d81159, of 1,306 refusals as `busy`, 1,115 came with that room full, 116 while an older session waited, and 7 after a hole.
  Another 66 came at over 75% of it, and count as true. Of 79 notices of `capacity`, 55 came with the caches full, and 11 were put down to compute, a cut link or a frozen client.
  On c47a6c3f those figures are 1,280, 1,117, 100, 8 and 39, with 3 for a client that was held up, and then 70, 60 and 1.
- **The checker can fail.** 37 kinds of breach, at least one for each row, were forged into true records, in 215 tries. All were caught, and all but two under their own promise: a token that was dropped from a run of equal ones shows as a short answer.

The checker's first versions were wrong in five ways, and were mended before these counts. They blamed a convicted peer for another's wrong tokens, took a dead gateway's refused connections for failed answers,
did not count a holder that had just come, took a holder that was about to move for a second one, and allowed a witness's gap only 32 tokens, where LIMITS.md has 64 come after a peer's death.
14 `unverified` notices beside a hole are not judged, as a holder may have signed to move into it. The excuse for a wrong token takes any earlier fault of a peer on the route, so each wrong answer with known tokens was also matched to a fault that lasted past its notice.
Three were not: the two follow-ups, and one answer that failed with its sole holder convicted. That peer had just moved, and the test's cure had probably written into its new weights.
77 earlier swarms, on a machine with no CPU to spare, had 418,000 tokens and none wrong in a verified block.

## Earlier reproducers

| script | shows | on both builds |
| --- | --- | --- |
| t1, t10 | a contradicted or convicted sole holder's answer ends normally | holds |
| t2 | an answer goes on with a peer that another request has convicted | **no longer fits**: the answer convicts that peer itself, and fails, before another request can |
| t11 | an honest recruit is overruled | **no longer fits**: a sole holder now computes a session once, so its control needs no recruit. Both wrong answers fail |
| t3 | an old invitation undoes a new key | holds |
| t4, t9, effort-high-refused | tool calls are lost; an effort is refused | hold |
| t5, t6, t8 | a long chat keeps a hole open; a peer exits when it moves; waiting answers hold a spare peer | hold |
| d1 | a restart stalls an answer for good | holds |

## Not tried

Peers that lie on purpose, forge receipts or collude. Routers, shards, `--no-gossip`, lost packets, power cuts, GPUs, and stalls of over ten minutes. Swarms of over 30 peers, and any whose compute or links were full for long, so `busy` was judged almost only by KV cache.
`repairing`, `progress` and `replaying` were not judged, nor whether drafts take only what is spare. `relay reference` is the same program, so a fault in the kernels or the tokenizer would not show.
