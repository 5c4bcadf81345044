#include "quantised.h"

// MXFP4, Q4_0 and IQ4_NL, which differ in the levels that their codes stand for. Each half of a word has four codes of one group.
struct Nibbles : WithGroupScales<4> {
    __device__ void multiply(const LinearArgs& a, int group, const uint4& x, int* dots) const {
        u32 weights[4];
        FOR(i, 4) {
            u32 codes = word(planes[group / 2], i) >> (group % 2 * 16);
            u32 low = __byte_perm(a.levels[0], a.levels[1], codes & 0x7777), high = __byte_perm(a.levels[2], a.levels[3], codes & 0x7777);
            weights[i] = __byte_perm(low, high, 0x3210 | (codes >> 1 & 0x4444));
        }
        multiply_bytes(weights, x, dots);
    }
};

TILINGS(Nibbles)
