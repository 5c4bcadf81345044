# A collective's promises, and stored data, checked from outside

**Problem.** Members, pauses and rolling upgrades had been tested by their authors, each alone and in small swarms. And no fixture held what 950f130b stores.
This check was made by somebody who wrote none of that code, from the manual and on real processes. Its scripts are not in the repository.

## The swarm of 50

Each process has a network namespace of its own, and all share four cores with no added delay. The model is `seeded:24`, exported, so that peers fetch it. Only spans and the cost of a step are set.
Fifty peers of 46 members serve 24 callers of three gateways, who hold conversations, and three who run `relay generate` again and again. Every request, token, notice and digest is recorded, and compared with `relay reference`.

1. Four peers go away: one is killed, one is wiped, one is frozen and cut off, and one is paused. The founder's peer is killed.
2. Eve is removed. Her three peers are the fastest, so most sessions use them. She runs a build that ignores removals, and has no copy of the last blocks, so any token of hers needs another member.
3. The busiest peer is paused and resumed, three times.
4. Each of the four comes back, the first with a disk from before the removal, where it can reach only Eve. Then the cut heals. Both times she asks it for a session and for weights, and her gateway keeps trying throughout.
   The same requests had succeeded while she was a member.
5. The founder comes back with her whole old disk.
6. Every peer and the founder are stopped in turn, and started as a later build, grown as `scripts/build-later` grows it. A third of the way through, a second member is removed, who runs the usual build.

| promise | 33d81159, three runs: tried | broken | c47a6c3f, two runs: tried | broken |
| --- | --- | --- | --- | --- |
| every token and digest is the reference's | 970,636 tokens | 0 | 643,276 | 0 |
| nobody else's session fails | 4,432 sessions | 0 | 2,867 | 0 |
| no pause between tokens passes 10 s | the same; at most 1.2 s | 0 | at most 1.1 s | 0 |
| no first token takes over 10 s | the same; at most 12.2 s | **33** | at most 12.4 s | **22** |
| the removed get no session, and no weights from another member | 39 requests for each | 0 | 26 | 0 |
| Eve's peers compute no row of another member's, from 7 s after the command on | one run, by their own counts | 0 | both runs | 0 |
| `relay pause` returns, and `resume` brings the peer back | 9, each within 9 s | 0 | 6, likewise | 0 |
| an upgraded peer keeps its identity, and serves | 135 | 0 | 90 | 0 |

The later builds were grown from 33d81159 and from ba456efe. All the late first tokens are [one open bug](bugs/admission-a-tiny-prompt-flees-its-probation.md): 53 prompts of one token, and two short chats.
They came while Eve's peers and those who were away made up a whole chain that was missed. Other first tokens then took about 3 s, [as the manual says](../docs/LIMITS.md), and otherwise 0.1 s.

Eve's last token came 2 s after `members remove` began. That command took 4 s, with the founder's peer off and two others silent. All the second member's commands had ended after 1.1 s.
A peer that has woken, and waits for word of removals, still lets Eve put it into a route. It computes nothing for her.

**Wrong turns.**

- In a sixth run, the first, the second member ran Eve's build too. Two peers that came back then served Eve until the cut healed. Most likely he was their second witness, reached through her peers, but that was not traced.
  He stands outside [the threat](members.md#the-threat), but one member who sides with the removed may thus be enough. That run's 343,814 tokens were right too.
- In four runs Eve's new machine got the model's head each time, which the script called a leak. It came from her own gateway. In a small swarm, she got it three times of three with that gateway, and never without.
- Of the three runs on 33d81159, the first asked too early whether a peer served again, and its requests for weights ended when they could not join. The second took Eve's own prompts on her peers for a leak.

## What 950f130b stored

A release build of 950f130b wrote all that it can store, and was killed or stopped. Today's build then had to open it.

| what | must |
| --- | --- |
| SmolLM2-135M in BF16 and in Q4_1, on three volunteers: in the cache, in `--data` and in `--weights` | be served with no founder and no model's file, fetch nothing, and keep all 66 files' hashes |
| identities, ports, spans, totals, remembered peers, a key's file and two invitations | be the same, and let a newcomer in |
| a founder's own copy of her blocks, and her `--listen`, `--no-mdns` and `--no-port-mapping`; a public swarm's two folders | come back by `--data` |
| 100 stored responses of two keys of a keys file, with branches, and 20 deleted ones | read the same, go on to the same digest, and stay hidden or gone |
| a batch that was killed after a third of its 300 requests | end with one right answer for each |
| three simulated runs of the lab, and a real one | get the same scores from `relay lab check` |

All 41 checks held on 33d81159, and again on c47a6c3f. The quantised model's answer is today's reference's, and [need not be the old one](integer-attention.md).
The first run had two more checks, which failed and were wrong. They wanted a key that was replaced under 950f130b to be refused, but that build [kept no record of it](replaced-keys.md). Such a key is only told that nobody answers.

`tests/releases` had cd07f714, 4fe21244 and 9d86995d, and now has 950f130b, which adds its dashboard's conversations and its chat's history to the above.

## Kills and full disks

All on 33d81159.

| promise | method | tried | broken |
| --- | --- | --- | --- |
| a stored response stays whole, and a deleted one gone | three gateways share a folder, and are killed, stopped and frozen. In two runs of three the disk also fills and empties | 1,137 kept and 1,125 deleted, through 220 faults and 25 full disks | 0 |
| a batch answers each request once, and rightly | the same runs, with its file on that disk | 1,200 requests | 0 |
| no part of the weights loses its last copy | the founder leaves for good, and peers with small disks are killed, frozen and given other spans | 14 runs, with 295 faults | 0 |

In the first six of those runs no peer came to delete a part. In the other eight, each restart named other blocks, and peers deleted 178.

## As a new operator

The manual's steps for founding, adding, listing and removing, `status --users`, pausing, `--hours`, `--disk`, changing a shared key for members, and restoring a founder on another machine all worked, on five namespaces with SmolLM2-135M. Three things were mended:

- A founder whose machine had no network yet was given invitations to 127.0.0.1, with no word of it, and none can be printed again. `members add` now warns.
- The manual said that `--data` alone brings a peer back. In a private swarm it also needs the invitation.
- It did not say how to restore a founder.

## Earlier faults

The reproducers of 14 faults from users' reports all hold on 33d81159, in one run each: a path that drops large packets, a gateway that changes its address, a batch that keeps a volunteer out, an old model that fills a disk,
Codex's check of versions, counts written as `4.0`, the types of responses, YaRN's context, a recurrent cache's size, IQ1 and NVFP4, and four about the Hub.

## Not tried

- More than 50 peers, several machines, delay, loss, routers, or a swarm whose KV caches are full. Nor a power cut: a kill leaves the page cache.
- A peer that comes back and finds two members who were both removed or away, or a founder with an old disk who reaches nobody. [SECURITY.md](../SECURITY.md#joining) says that those serve the removed.
- A gateway's upgrade, or going back to an older build.
- Whether `status --users` counts rightly under faults. In a calm swarm its columns added up.
- 950f130b's pin of a model on the web, and anything on a GPU or another system than Linux.
