# Who decides between two holders that differ

**The problem.** The known-answer test had no known answer: it took two holders that agree. So a faulty newcomer beside a sole holder [got the honest one barred for an hour](bugs/verifying-a-faulty-visitor-bars-the-honest-holder.md),
and since [contradicted answers end](contradictions.md) it also ended right ones.

## Options

Only the last was built. The sizes are arithmetic.

| option | for it | against it |
| --- | --- | --- |
| the founder computes each block's answer as she hashes, and puts it in the manifest | instant, 8 bytes a block | the manifest's hash is the model's identity. Every swarm, invitation and stored folder would change |
| the same, published beside the manifest | the identity stays | Nothing then vouches for the answers, and manifests come from strangers: a false list convicts the honest holder, and clears a liar. Nodes with the model's own files never fetch a manifest, and older swarms have no list. A founder who streams the weights holds 8 MB at a time today, and would need a whole block, packed and raw: over 10 GB for the largest models. One fault of her machine would be the swarm's truth |
| a peer remembers its answers from when it loaded, and checks itself | no trust, no download, any size | it misses a fault that was there from the start, and settles no dispute: a client cannot tell the peer's silence from a crash. It would be worth having as well, since it stops a faulty sole holder that nobody contradicts |
| **the client computes the block, once holders have differed on it** | rests on the hashes alone. No change of the wire, the manifest or the founder. Works for every older swarm, and for seeded models and the simulator with no special case | a block's download and memory: 0.5 GB and 40 s at 100 Mbit/s for a 70B. No judge for blocks over 2 GiB |

[liars.md](liars.md) rejected computing sole blocks for every token, as the fetch comes too late. Here it is one block and two positions, once, and a late verdict still lifts the hour's bar.

The protocol sees only `AnswerKey`, which gives a block's answer if it is at hand. A published list could stand behind it too, and receipts would ask it the same question.

## Limits that were chosen

- **Only a tie is broken.** Testing every peer against the client's answer would catch a faulty sole holder before its first token, but the client would have to fetch the whole model.
- **The client's answer counts only if a holder has given it too.** So a client with bad memory convicts nobody.
- **2 GiB in a client's life.** A wrong answer costs a stranger nothing. One bound covers memory, disk and traffic, and a block that is known convicts further peers for free.
- **A peer that the client has proved wrong is no second holder.** One that two others have outvoted still is, since those may have framed it.
- A sparse block's two positions pass only a few experts, so a fault in another shows in no answer.

## What it gains

| a faulty newcomer beside an honest sole holder | without | with |
| --- | --- | --- |
| the sole holder pauses for 3 s under a right answer (simulated: private, one chain, two) | the answer fails | it ends rightly |
| a request while the newcomer stays | refused | served, with those blocks named as unverified |
| a request after it has left | refused for an hour | served |

With real processes on loopback, SmolLM2-135M and one weight changed in block 20, the gateway fetched that block alone, 7 MB, and named the peer 0.7 s after the request. The answer was the reference's.

The fuzzer hardly sees it, since it excuses the errors of sessions that have trusted a liar. With `--liars --where-possible --seeds 0..1500`, 079be303 fails seeds 284 (overtaken) and 900 (stuck).
Both settings of `true_answers` fail 284 and 1116 (overtaken, with no dispute in the session that waits; that is 1 draw in 40 of its world). `--liars --seeds 0..500` fails none.
