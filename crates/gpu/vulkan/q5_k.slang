#include "quantised.h"

static const int TILE_BYTES = 256 + 5 * 512, RUNS = 1;
uint4 codes(LinearArgs a, Share share, int group, int quarter) {
    return share.low_bits(group, quarter) | (share.plane(4, quarter) >> group & 0x01010101) << 4;
}
int scaled(Share share, int output, int group, int first, int second) { return (first + second) * six_bit_scale(share.head[output], group); }
float term(LinearArgs a, Share share, int output, int run, int dot, InputSums sums) { return term_with_minimums(share.head[output], dot, sums); }
