# What changed up to cd07f71

Since cd07f71 each bug has had a file in [bugs](bugs/README.md). These changes and fixes came before that, and are given as the changelog had them then.

## Changed

- KV caches lie in huge pages where Linux gives them, and attention over a long context is faster for it. A process holds up to 2 MB more.
- A request that names no temperature gets the sampling settings that the model's files recommend. Every checkpoint has a new identity.
- A chat's `max_tokens` is cut to fit the context and the swarm's KV caches, where it was refused.
- `relay chat` draws a new seed for each answer, and the terminal shows peers by their `--name`.
- The control plane is new, and so is the [wire protocol](../docs/PROTOCOL.md): older builds cannot join. Time-outs follow measured speeds,
  so slow peers and thin links work. The strategies are now `standbys`, `migration`, `place_by_region`, `shard_size`, `gossip` and `interruptions`.
- A swarm refuses new sessions while the loss of a block's largest holder could not be repaired in time. Two equal holders therefore fill only half of their KV cache.
- A stall says `capacity` only after a refusal or behind a quoted queue. A client that is short of CPU slows its sessions, and no longer floods the swarm with questions.
- On Linux, a repair from a busy peer no longer crawls in TCP's congestion avoidance on a path that has lost no packet.
- In simulation, tokens come about 6% sooner on a busy swarm: a step that has just missed a batch catches up with it, and standbys are computed in idle time.
- A volunteer runs at low priority. `--priority normal` undoes that.
- `--data` binds a peer to its swarm and model, and keeps its port. An empty `--data` needs `--join` or `--model`, and so does
  one that an earlier build wrote, once.
- Weights are fetched over three times as fast on a long link, and clients no longer fetch the embedding. Every checkpoint has a new
  identity, so weights that an earlier build fetched are fetched again.
- Scoring a prompt runs at the speed of prefill, and accepts end tokens. A sampling field that is not supported is refused.
- Checkpoints compute faster: weights lie in huge pages, more virtual machines get AVX-512, and a nearby client no longer has the output
  head computed twice. `--memory` now counts the program itself.
- On a terminal, `relay lab` ends in a table instead of JSON.

## Fixed

- A lying standby could change a token while another peer's new instructions were held up.
- In a network cut, sessions were told `no_holder` although their own region had holders. When a lone holder came back, some clients took 12 s to ask it.
- A machine that was a little short of CPU let its standbys go cold, so that the loss of a busy peer paused sessions for over 10 s. A late client now slows its sessions before it refuses any.
- A replay that was still queueing was announced as many times longer than it took. A peer counted a vanished client's session as load for ever.
- A founder with `--invite` and no `--data` came back from a restart to a swarm of its own, and its friends never found it again.
- `yarn_attn_factor`, a DeepSeek file without its groups, and other settings gave wrong logits in silence. Each is now obeyed or
  [refused by name](../docs/CHECKPOINTS.md#settings). GGUF files with a fused `attn_qkv` load, and so do Qwen's FP8 folders. Every FP8 checkpoint has a new identity.
- A model that gave a NaN answered with token 0 for ever, and keys and values that overflowed gave wrong logits. Both are now an error.
- A peer behind a router could not be dialed if another socket held the caller's listening port.
- A finished answer could break its JSON schema, and one schema could take gigabytes of a gateway, or a core for minutes.
- A few large requests, or idle connections with no key, could take gigabytes of a gateway. It now has [limits](../docs/GATEWAY.md#limits).
- One slow source of weights kept new gateways and volunteers from starting.
- A URL's password could become the model's public name, and `HF_TOKEN` followed a redirect to another port.
- Another API's name for `max_tokens`, or for another setting, was neither obeyed nor refused.
- A peer stays within `--memory` under many short requests, and one growing replica can no longer evict its sessions.
- A peer's false figure of its own speed can no longer stop a session.
- A hole could stay open although the peers had the memory to close it. A peer that came back with its clock set back, or whose
  IP address changed, stayed out of use.
- A volunteer that moved to other blocks exited if its old ones had filled the disk.
- A peer that was only a standby could choose a session's tokens, directly or through another standby.
- After a power cut, volunteers could abandon their model, or let a stranger choose it.
- A few hostile messages could abort a peer, or use up its memory or its places for fetching weights.
- A prompt that took over 28 s to prefill was refused as busy.
- A peer on a copied `--data` hung in silence, a gateway could not restart without its `--join` node, and a build with another
  protocol version was told to check its network.
