# Ten times the main job, on machines

## The questions

Five cores now [keep every promise in a region's cut](swamped-heals.md), with 240 peers in one shard and 170 sessions. One machine cannot hold more than 700 peers as processes, so these are left to several:

1. **Do 2,100 peers in four shards keep their promises while calm, and what breaks when two machines lose their power and asia is then cut off for 30 s?** [Before](three-times.md), 1 broke when calm and 2,369 with the faults, and the heal took 22 s.
   With the hashed model 30 machines of 8 cores are as busy as the 35 of those runs. Seed 9201.
2. Only if the calm part is clean: **do 7,000 peers and 20,000 sessions, with the seeded model, give only exact tokens, break no promise while calm, and resume within 10 s of a heal?** Seed 9202.

Each is one run of `lanternfish.toml` at that size: calm for 200 s, with its churn and its busiest peers vanishing at 150 s, then the loss of power, and the cut at about 260 s.
