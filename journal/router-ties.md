# Where models with experts differ from transformers

An independent test found up to 1.3% of such models' log probabilities off by over 0.05, and guessed at near ties in the router. The guess holds, so this is no bug.

Each model had two random blocks from `scripts/check-families.py`, 64 wide, and scored 3,000 random tokens through the gateway. A position's *gap* is the least distance,
in any of transformers' routers, between the last expert or group that is chosen and the first that is not, in standard deviations of that router's scores.

| model | experts, chosen | positions off by over 0.02 | their widest gap | positions with a gap under 0.005 | the greatest error elsewhere |
| --- | --- | --- | --- | --- | --- |
| Mixtral | 8, 2 | 3 | 0.0012 | 2% | 0.0023 |
| Qwen3 | 128, 8 | 8 | 0.0021 | 7% | 0.0022 |
| gpt-oss | 32, 4 | 7 | 0.0007 | 6% | 0.0031 |
| DeepSeek V3 | 256, 8 | 3 | 0.0002 | 10% | 0.0024 |
| GLM-4.5 | 160, 8 | 9 | 0.0003 | 13% | 0.0025 |
| MiniMax-M2 | 256, 8 | 9 | 0.0005 | 19% | 0.0024 |

All 39 lie within what the rounding of activations to 16 bits can move a score by.
