# Why some logits stray

Three kinds of random checkpoint lay further from transformers than the tests allow. Each was traced by changing transformers 5.27 until it gave our logits.
None is a mistake in the arithmetic, and nothing was changed.

## Near ties, in DeepSeek V4 and MiniMax-M3

Every `topk` in transformers was replaced by one that can take the first loser in the place of the last winner, at one position. For each position that strayed, its two narrowest choices were tried.

| fixture | positions that stray, of 521 | by | after one exchange | the choice |
| --- | --- | --- | --- | --- |
| `deepseek-v4-fp4`, in integers | 10 | 0.04 to 0.13 | 0.004 to 0.014 | always the indexer's sixth pool against its seventh |
| `minimax-m3`, in BF16, on random tokens | 3 | 0.18 to 2.99 | 0.002 | an expert twice, and a pool once |

The two scores lay at most 9% of their usual distance apart in the first, and 2% in the second. One more position of MiniMax-M3, right after the one that strayed by 2.99, was 0.023 off.
In `minimax-m3-text`, whose pools are small, many positions stray, and one exchange explains only some, such as 1.175, which became 0.003. The rest probably inherit from those, which was not shown.

Any rounding tips some ties, and the two choices are then equally good by the model's own score. Only arithmetic with transformers' very bits could avoid it.

## Values of 8 bits, in Gemma 4

A random dense Gemma 4 of three blocks, with the published heads of 256 and 512, has logits whose deviation is 1. Its attention has no scale but its queries' norm, so that norm's weight says how sharp it is.
transformers' attention was given our rounding: a Hadamard turn, and then 12 bits for queries and keys and 8 for values. The figures are the greatest error of a logit at 50 positions, and the root mean square.

| the norm's weight | ours, in integers | that rounding | only the values' | only the queries' and keys' | ours, in floats |
| --- | --- | --- | --- | --- | --- |
| 1/16 | 0.035, 0.0079 | 0.034, 0.0078 | 0.035, 0.0078 | 0.002, 0.0005 | 0.003, 0.0008 |
| 1/4 | 0.118, 0.0187 | 0.116, 0.0189 | 0.115, 0.0189 | 0.016, 0.0027 | 0.009, 0.0019 |
| 1 | 0.397, 0.0506 | 0.391, 0.0466 | 0.414, 0.0472 | 0.108, 0.0115 | 0.065, 0.0064 |

So the [defined rounding](integer-attention.md) explains all of it, and nearly all of that is the values'. The first guess, that wide keys suffer from their 12 bits, was wrong.
Sharp attention passes one block's error on enlarged. Whether trained weights do so is not known, since none could be had. Values of 12 bits would be a new revision of the arithmetic.
