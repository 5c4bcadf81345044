// Weights that are floats. An output is one chain of fused multiply-adds, so it is one thread's work, and no tensor core's.
// Weights lie as [outputs / 32][16 bytes of inputs][32 outputs].
#include "linear.h"

struct F32 { static const int COUNT = 4; FN float at(const uint4& v, int i) { return __uint_as_float(word(v, i)); } };
struct F16 { static const int COUNT = 8; FN float at(const uint4& v, int i) { return widen(half_of(v, i)); } };
struct BF16 { static const int COUNT = 8; FN float at(const uint4& v, int i) { return __uint_as_float(half_of(v, i) << 16); } };

template <class Format, int ROWS> FN void linear(const LinearArgs& a) {
    const int COUNT = Format::COUNT, STEP = 32 / COUNT;
    int expert = ROWS == 8 ? expert_of_block(a) : 0, first_row = blockIdx.x * ROWS, vectors = a.inputs / COUNT;
    if (expert < 0) return;
    const uint4* weights = (const uint4*)(a.weights + expert * a.expert_bytes) + (size_t)blockIdx.y * vectors * 32 + threadIdx.x;
    float sums[ROWS] = {};
    uint4 next[STEP];
    FOR(v, STEP) next[v] = load<uint4>(weights + v * 32);
    _Pragma("unroll 1") for (int first = 0; first < vectors; first += STEP) {
        float w[32];
        FOR(i, 32) w[i] = Format::at(next[i / COUNT], i % COUNT);
        if (first + STEP < vectors) FOR(v, STEP) next[v] = load<uint4>(weights + (first + STEP + v) * 32);
        FOR(four, 8) FOR(row, ROWS) {
            float4 x = load<float4>(a.floats + (size_t)(first_row + row) * a.inputs + first * COUNT + four * 4);
            const float* y = w + four * 4;
            sums[row] = fmaf(y[3], x.w, fmaf(y[2], x.z, fmaf(y[1], x.y, fmaf(y[0], x.x, sums[row]))));
        }
    }
    FOR(row, ROWS) finish(a, expert, first_row + row, blockIdx.y * 32 + threadIdx.x, sums[row]);
}

#define TILINGS(name, Format) \
    KERNEL(name##_1, 32, LinearArgs) { linear<Format, 1>(a); } \
    KERNEL(name##_8, 32, LinearArgs) { linear<Format, 8>(a); }
TILINGS(f32, F32)
TILINGS(f16, F16)
TILINGS(bf16, BF16)
