# Through the client, relay or ring

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** In the baseline 62% of a token's time is distance, because every hop costs a round trip to the client.

All three ways are in the code: `--strategy path=client`, `relay` or `ring`. Each has batching, routing by distance
and standbys. Simulated, seed 1; `lanternfish.toml` at 8ed4fbb and `long-prompts.toml` at 4e4c3aa.

| | p50 | `pace_p99` | `pause_p99` | `first_token_p99` | refused | KB a token | long prompts: `pace_p99` | refused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| client | 434 | 1,577 | 4.9 s | 26.4 s | 2.3% | 861 | 947 | 67% |
| relay | 331 | 524 | 4.0 s | 5.2 s | 0 | 815 | 502 | 0 |
| **ring** | 318 | **369** | 4.2 s | 5.7 s | 0 | 826 | 351 | 0 |

The ring wins where it matters. The slowest sessions of a relay are clients in Asia, which has a quarter of the
clients and 15% of the peers: they either take slow local chains or cross an ocean twice a token. In a ring the
client's distance is paid once. Relay's pauses and first tokens are a little shorter, as its chains are near their
clients.

**What the ring costs.**

- *Uplink.* A peer sends each row to the next hop and to the client. Through the client it would send it once, but the
  client's uplink would carry twelve times the prompt, which is what refuses two thirds of the long prompts.
- *Trust.* None that relay does not: the client samples every token itself. A last hop that forwards another token
  costs a replay of the whole chain, and the session goes on as a relay.
- *Repair.* The client's copies are up to 16 rows late, so a replay also needs the hop upstream, or a recomputation.

A caller who chooses each token (`Client::steer`) gets a relay. Where two peers cannot connect, the client feeds that
hop itself, and tries the direct way again after 4 s, then 8, and so on.
