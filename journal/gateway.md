# The gateway and the dashboard

**Problem.** Researchers want the tools that they have, and OpenAI's format has no word for a stall, a repair or a
chain. The promises must survive the translation.

## Choices

- **No queue between a session and its response.** The response body polls the session. A hang-up drops it, and a
  slow reader polls it slowly, which the client library turns into a hold. The listener's send buffer is fixed at
  32 KB, or the kernel would hide a slow reader for thousands of tokens.
- **The status waits for the first token.** Sending 200 at once would make `busy` an error inside a stream, where
  OpenAI's libraries do not retry. The price is silence for as long as a first token takes.
- **Routes and stalls are SSE comments.** Stock libraries skip them, and the dashboard's prompt box reads them, so
  it needs no API of its own.
- **Log probabilities use the caller-chooses mode**, and only when asked for, as no peer can then run ahead.
- **A prompt was first scored by generating it**, at a trip down the chain for each token. [api](api.md) replaced that.
- **The dashboard polls, through a client of its own.** A client's new sessions wait for its survey, so the one
  that serves callers must not do the watching. It rests 0.5 s plus 5 ms a peer, and 30 s more when nobody looks.
- **Loopback is not enough of a guard.** Any web page can post to it, and under `up` that could kill peers. Hence
  the checks on `Origin` and `Host`.

## 1,000 streams

`cargo bench -p relay --bench gateway`: 200 tokens each, six peers of `seeded:12`, no emulated delay, every stream
equal to the reference. One run each, with everything on six cores that other work shared: the plain protocol at
354b6ea, and the ring at b9aef59 with the change to admission below.

| | tokens/s | wait p50 | p99 | longest | gateway's CPU a token | its memory |
| --- | --- | --- | --- | --- | --- | --- |
| plain, nothing fails | 3,127 | 314 ms | 495 ms | 582 ms | 386 µs | 117 MB |
| plain, a peer is killed | 3,277 | 296 ms | 469 ms | 596 ms | 369 µs | 116 MB |
| ring, nothing fails | 22,325 | 14 ms | 1 s | 1.7 s | 73 µs | 165 MB |
| ring, a peer is killed | 23,560 | 27 ms | 491 ms | 1.8 s | 68 µs | 168 MB |

HTTP was not the limit: `perf` put 69% of the gateway's time in the plain client advancing every session on each input.

The ring at first failed this benchmark: peers with ample cache answered `busy`. Each session declares how many steps a
second it will bring, which on loopback is hundreds, so a few seemed to fill a peer. But sessions only go as fast as
they are let. With admission counting at most 10 steps a second for each, all 1,000 are served.

The ring's longest waits are worse than the plain protocol's, and 995 of its streams changed their route though
nothing failed. That was traced on a later build, with the same load on a machine twice oversubscribed, so only the
counts mean much. Six crowded peers look slow and late, and sessions swung between them:

| | seconds | changes of route a stream |
| --- | --- | --- |
| before verified sessions and primed standbys | 17 | 0.9 |
| with them, and with `--threads 1` (without it the run was stopped after 60 s) | 172 | 3.9 |
| advancing only the sessions that an input concerns (`client/agenda.rs`) | 33 to 39 | 13 to 16 |
| and fleeing only from a cost that rose by 1 ms a token, or to holders not found slow too | 32 | 5.4 |

In the third row 13,700 hops were opened to flee, 3,100 suspected on a peer's alarm and 1,700 for a late answer. Delay in
a queue is still taken for a fault.

## What failed

The test with the stock `openai` package failed when first run. Its twelve streams were exact through the kill, but
the plain protocol does not batch across sessions. Thirteen took 104 ms a token where one takes 16, and the request
that was not streamed missed its 60 s. The test was left as it was, and passes now that steps are batched.

Five planted bugs each failed a test: no bound on the send buffer, no holding back for a stop, or for a split
character, `[DONE]` after a failure, and buttons outside `up`.

The page at 700 peers is tested with a made-up picture, not with 700 processes.

## How the budgets are divided

| what | at most |
| --- | --- |
| the tokenizer, in two child processes | to load, 1.5 GB and 30 s. For a text of up to 256 KiB, 360 MB more; for a longer one, 100 MB and 1 kB for each token that is allowed. 2 s of CPU, and 10 s for each MB |
| running grammars, in five child processes | 300 MB each, besides an index of the vocabulary. In four of them a compilation or a step has 250 ms of CPU. A request that needs more, or fills one, moves to the fifth |
| the children that run templates, try schemas and validate answers | fifteen, with 64 MB each. Two at a time may have their whole limit, which for a schema is 200 MB. Others that need it wait |
| requests that are being parsed and tokenized | one of over 128 KiB, two smaller ones with tools or a format, and four others. The rest wait. One whose template needs over 4 s of CPU gives up its place, and starts again in a further one that only such requests wait for |
| memory for all answers that are not streamed, beyond 128 KiB each | 128 MiB, and 256 MiB more for one of them at a time. From 64 MiB, new ones that could need over 128 KiB are refused as `busy`. A running one that finds no room waits. If none can go on, finished ones that have not been read within 120 s are broken off |
| the same for all streams | as much again, by the same rules. A token counts 128 bytes where the answer is kept for its end: in Anthropic's API, Ollama's and `/v1/responses`, and under a schema. Elsewhere it counts 24, until its choice ends. While one waits for room, those whose callers have kept them waiting for 120 s in all are broken off |
