#include "quantised.h"

static const int TILE_BYTES = 256 + 8 * 512, RUNS = 8;
uint4 codes(LinearArgs a, Share share, int group, int quarter) { return share.plane(group, quarter); }
int scaled(Share share, int output, int group, int first, int second) { return first + second; }
float term(LinearArgs a, Share share, int output, int run, int dot, InputSums sums) { return term_of_group(a, share.head[output], run, dot); }
