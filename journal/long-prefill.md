# A long prefill is seen through

> **Superseded** by [control-plane.md](control-plane.md): the promise stays, and the rules that keep it were replaced.
> Commit 4fa81f7 holds the code that is described and measured here.

A session gets its first token or a refusal within 30 s, unless the wait is its prompt's own. At 28 s the client decides. If
the adverts say that the prompt takes 14 s or more, or it has been advancing all along on peers with no crowd, it is admitted for
good: it reports `progress` every 3 s, and stalls and is repaired like any session that has had a token.

| rule at 28 s | an idle swarm, a prompt of 39 s | what it broke |
| --- | --- | --- |
| refuse every session that has no token, as before | refused on every retry | |
| see through a chain that has stood for 14 s and has advanced lately | served | a storm of `relay lab fuzz --liars --late`: 300 tokens, stuck and then freed, took 32.3 s |
| see through a prefill that has never paused for 7 s | served | `overload`: one prompt of 391 tokens, behind a surge, took over 30 s |
| **the same, unless a peer of its chain serves more than 16 hops** | served | neither |

## The problem

On an idle swarm any prompt that took over 28 s was computed, thrown away, and refused as "every holder is full". With a
70B model on CPUs that is a few hundred tokens. A scenario may now allow more than 30 s for a first token, but the software is
not told so. It has to tell a long prompt from a short one that is unlucky, for which a refusal keeps the promise and a retry helps.

The adverts alone would do if they were always right. But a volunteer who has not named a link speed advertises 1,000 Mbit/s, so
what the prefill has really done must count too. **The wrong guess** was that "advancing" says enough. Under a crowd
everything advances, slowly.

## The lockout

A peer estimates how long its line of prefills is, and refuses newcomers who would wait over 8 s. It added each prompt's time,
and took it back only if the hop closed before its first input. So an abandoned prompt shut an idle peer for as long as it
would have taken. A finished one did too, for two thirds of its time again, since the estimate assumes a busy peer. The estimate
is now cut to what the open hops have left to do, and a hop whose client's connection has broken does not count.

## What the caller sees

- `progress` counts the positions that the last hop says it has computed.
- An HTTP stream begins with its first `progress`, so a refusal after that is an error event and not a 503.
- An answer that is not streamed stays silent. Spaces before the JSON would keep the connection alive, but only after a status of
  200, and a session that then failed could no longer say why in a way that OpenAI's libraries read.
- A request that is larger than the largest KV cache of some block is refused as bad input, with the size that would fit. Holders
  that have just gone silent still count, so that a passing fault is not called the request's.

## Scenarios

Simulated at each scenario's own seed, before and after these changes and those of [hostile-messages](hostile-messages.md), on top of
3dbab79: `relay lab run scenarios/NAME.toml --simulate --out runs/NAME`. One run each, so a few percent may be chance.

| scenario | violations | `pace_p99` | `pause_p99` | `first_token_p99` | refused |
| --- | --- | --- | --- | --- | --- |
| `smoke` | 0, 0 | 123, 122 | 705, 696 | 780, 768 | 0, 0 |
| `lanternfish` | 0, 0 | 343, 342 | 2,363, 1,997 | 6,412, 6,041 | 0, 0 |
| `overload` | 0, 0 | 507, 521 | 3,046, 2,834 | 26,620, 24,697 | 82.2%, 81.7% |

Only `overload` was run again after the last rule of the first table.

## Left undone

While one long prefill runs, its peers refuse even a tiny prompt, although batches take the shortest first. The estimate
of the line should count only the work that would really go before a newcomer's.
