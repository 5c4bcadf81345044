# Spare work gives way on the peers

## The problem

A gateway [ends its own spare sessions](fair-turns.md) for its other callers, but peers took them for any others. Beside a `relay batch` from another gateway,
the volunteer whose machine computed it was refused 5 times of 8: one real peer with SmolLM2-135M and 4,096 positions, 200 requests of 400 tokens, and a question every 5 s.

## Options

Only the last was built.

| | why not |
| --- | --- |
| spare sessions as standbys, which any replica evicts | a standby reserves nothing and computes in lulls, so a batch would overfill an idle swarm and evict itself |
| leave spare replicas out of the forecast, and evict them when the cache is really full | they would be admitted against one forecast and ended by another, late, with most of their work done. It does nothing for a peer that is short of compute |
| adverts that count spare work's room as free | a batch reads the same adverts. A client already asks a full holder when it has no other |
| **a refused applicant ends spare replicas, youngest first, until it is admitted** | |

Admission's own rule decides, so no second estimate was needed, and no new constant. The peer first asks whether the applicant would fit with all spare work gone,
or one request that is too large would end a whole batch each time. A refusal that soon passes ends only spare replicas that are still catching up.

Three things follow from "spare":

- It is always a newcomer. Otherwise an ended session would come back as a repair, take the reserve, and keep newcomers out by starving.
- After it has been in the way, none is admitted for as long as a starving session's place lasts, 4 s. A batch asks again within a second, and a person may have been told to wait.
- Its client ends it as `busy` once every holder has refused it, which frees its other hops. `relay batch` asks again later.

The flag is left off the wire unless it is set. One more byte in each spec would have changed every simulated history.

## Result

The volunteer was refused 0 times of 8, in one run. The parts were not measured alone.

## Left

Spare steps share a peer's batches like any others, so a batch still slows another gateway's answers, up to the point at which the peer is saturated.
Where some holder has room, a client goes there, even if one that is full of spare work would be faster. No scenario has spare work, so none of this was run at scale.
