# Three times the main job, on machines

## The question

At 4fe21244, 2,100 peers and 6,000 sessions on 35 machines of 8 cores broke 75 promises. [One cause](waiting-for-a-core.md) was found and mended on one machine, whose 32 cores
700 peers already fill. **Was that all?** Only more machines can split a swarm into shards of full size on real sockets. The job needs about 110 cores at the
5.5 ms a token that one machine takes, and took 13 ms there, so the same 35 machines are the fewest that give an answer which can be compared.

The second question: does that swarm keep its promises when two machines lose their power at the peak, and a region is really cut off for 30 s?

The seeds were named beforehand: 9104, which failed before, without faults, and 9105 and on with them. A run with faults is judged by the scenario as it stands, which excuses no wait
under `capacity` and allows 0.1% of refusals. It is also judged as `region-cut.toml` is, with `capacity_stalls` and 10%.

The first run with faults left a third: **on what do asia's client processes spend their CPU in the cut, and for a minute after it?** The simulator charges nothing for plans, signatures or the DHT's own work, and one machine
cannot hold four shards of processes. Thirteen machines can, with all the peers and only asia's sessions.
