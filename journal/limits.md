# What one caller or one source may cost

**Decision.** A gateway compiles each request's schemas first in a child process that ends at 2 s of CPU or 200 MB, and validates each
finished answer there with a second library. Requests are read a few at a time and charged to one budget. A fetch of weights asks
idle sources for overdue chunks too.

## The problem

An outside audit of dc66259 ran the built binary, and found:

| input | did | does now |
| --- | --- | --- |
| `multipleOf` 0.000001 and 5000 together; `minProperties: 2` over a pattern | answers that ended with `stop` and broke their schema | refused |
| a schema with 40,000 properties, or 4,900 patterns | took gigabytes, or a core for minutes | refused after about 2 s; the gateway has 53 MB |
| eight prompts of 2 MB | took gigabytes to tokenize | refused; 130 to 177 MB |
| 16 prompts of 6,000 tokens, each echoed 128 times | took gigabytes | refused at once |
| 3,000 connections with 400 kB of a header | were kept for ever | 431; 24 to 54 MB |
| one peer that gives 8 KiB each 8 s | no newcomer started | a gateway starts in 4.6 s, against 0.4 s without that peer |

The times are from single runs of the dev profile on a busy machine. `tests/test_limits.py`, `gateway/src/server.rs` and
`net/src/weights/tests.rs` try the same kinds of input.

## Schemas

| option | verdict |
| --- | --- |
| count more kinds of part before compiling | the compiler copies what a `$ref` points to, so 61 definitions can take 2^60 copies. No count of parts bounds that |
| compile on a thread with a deadline | a thread cannot be stopped, and its memory cannot be limited |
| keep the grammar in a child for the whole session | a process for each session, and a round trip for each token |
| **compile on trial in a child, then again in the gateway** | compiling is deterministic, so the trial bounds the real one. It costs a process and a second compilation for each request |

The child watches its own CPU time and resident memory. `RLIMIT_AS` would count the address space that the allocator and the
compiler's stack only reserve, and Windows lacks it.

For wrong answers, refusing the two known schemas would have passed the audit. But reading the compiler for minutes gave a third: it
overlooks `prefixItems` beside `additionalItems`. So the known ones are refused before any token is computed, and the validator catches
the rest. Where it cannot judge, as with `1e999` or a multiple with 30 digits, the grammar's word stands. `relay reference` does not validate.

## Requests

A limit on a prompt's bytes would have to refuse 2 MB of English, which is half a million tokens and harmless, in order to refuse 2 MB of
digits. So long texts are counted in pieces first. Tokenizing in pieces for good would be cheaper, but can change the tokens at the seams.

Each running choice has a copy of its grammar: about 4 MB for an `enum` of 40,000 words, whose compilation makes the child grow by 94 MB.
Each copy is charged a quarter of the child's growth beyond 16 MiB, which errs on the high side.

One queue for reading would let a few costly schemas hold up every request, so there are three.

## Weights

Giving up on a source below some speed would fail a newcomer whose only source, or whose own link, is that slow. Asking twice costs
only at the end of a fetch. It is not enough alone: four slow sources fill all four places, so more are asked while nothing comes.
On a link under 2 Mbit/s that also happens with honest sources, and the last chunks then come several times.
