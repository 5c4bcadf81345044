#include "quantised.h"

static const int TILE_BYTES = 256 + 4 * 512, RUNS = 8;
uint4 codes(LinearArgs a, Share share, int group, int quarter) {
    uint4 nibbles = share.plane(group / 2, quarter) >> (group % 2 * 16), bytes = 0;
    [ForceUnroll] for (int i = 0; i < 4; i++) {
        uint4 code = nibbles >> (4 * i) & 15;
        uint4 low = select(code < 4, uint4(a.levels[0]), uint4(a.levels[1])), high = select(code < 12, uint4(a.levels[2]), uint4(a.levels[3]));
        bytes |= (select(code < 8, low, high) >> (code % 4 * 8) & 255) << (8 * i);
    }
    return bytes;
}
int scaled(Share share, int output, int group, int first, int second) { return first + second; }
float term(LinearArgs a, Share share, int output, int run, int dot, InputSums sums) { return term_of_group(a, share.head[output], run, dot); }
