# Numbers that are not finite

**A NaN is an ordinary value of a block's function. It spreads to every later block and position, and is an error only where a token,
a score or an embedding is read off. A value that its 16 bits cannot hold becomes a NaN too.**

## The problem

An audit set one weight to NaN. `relay reference` gave token 0 for ever and exit code 0, and a swarm replayed without end, as it
took honest rows for a mismatch. A NaN in the middle of a prompt was worse: the KV cache stored it as zero, and the answer looked sound.
The audit also scaled keys and values by 2¹⁶, which leaves the model's function as it is. They were clamped at 65,504, and the logits were wrong.

## Options

| | why not |
| --- | --- |
| clamp everything, so that every output is finite | wrong tokens in silence |
| clamp, and log a warning | the warning is on a volunteer's machine, and the wrong tokens on the user's |
| the peer that meets a NaN reports it | a new message. A ring runs ahead, so the NaN may lie beyond the answer's end, and must then be no error |
| **pass it on as a value** | chosen: logs stay a pure function of the tokens, so the reference and a swarm fail at the same token |

The attention kernel still takes in no NaN, since CPUs disagree on the maximum of one. Instead each block's cache remembers its first
spoilt position. Likewise the linear kernels widen only finite half floats, so a matrix lists the rows whose weights or scales
are not, and makes their outputs NaN. No output changes that was computed without clamping, so the golden digests and the models' ids stay.

## What it does not catch

- A value too small for 16 bits becomes zero, as in any engine with such a cache.

It once missed a NaN among the sinks, in a router, and in gpt-oss's activation: see [M5](bugs/m5-k3-nan-swallowed.md).
