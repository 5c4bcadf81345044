#include "quantised.h"

static const int TILE_BYTES = 256 + 6 * 512 + 32, RUNS = 1;
uint4 codes(LinearArgs a, Share share, int group, int quarter) {
    return share.low_bits(group, quarter) | (share.plane(4 + group / 4, quarter) >> (group % 4 * 2) & 0x03030303) << 4;
}
int scaled(Share share, int output, int group, int first, int second) {
    int two = int(half_of(share.head[output], group)) << 16;
    return first * (two << 8 >> 24) + second * (two >> 24);
}
// The codes' zero of 32 is taken off only here, so `dot` may have wrapped.
float term(LinearArgs a, Share share, int output, int run, int dot, InputSums sums) {
    u16* scales = (u16*)(share.tile + (16 + 6 * 32));
    return (float)(dot - 32 * sums.times(share.head[output])) * widen(scales[share.pair * 2 + output]);
}
