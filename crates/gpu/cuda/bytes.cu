#include "quantised.h"

// Q8_0, and Q5_0 widened to it: a plane for each group.
struct Bytes : WithGroupScales<8> {
    __device__ void multiply(const LinearArgs&, int group, const uint4& x, int* dots) const {
        u32 weights[4];
        FOR(i, 4) weights[i] = word(planes[group], i);
        multiply_bytes(weights, x, dots);
    }
};

TILINGS(Bytes)
