#include "quantised.h"

static const int TILE_BYTES = 256 + 4 * 512, RUNS = 1;
uint4 codes(LinearArgs a, Share share, int group, int quarter) { return share.low_bits(group, quarter); }
int scaled(Share share, int output, int group, int first, int second) { return (first + second) * six_bit_scale(share.head[output], group); }
float term(LinearArgs a, Share share, int output, int run, int dot, InputSums sums) { return term_with_minimums(share.head[output], dot, sums); }
