// A mixture of experts, routed as crates/model/src/decoder/router.rs does, without a word to the host.
//
// Each choice of an expert by a row gets a *place*. An expert's places follow each other, padded to a multiple of eight, so
// that one launch of a linear kernel multiplies every eight places by their own expert.
#include "common.h"

const int MOST_EXPERTS = 1024;

struct Choice { int expert, place; float weight; };

struct ExpertsArgs {
    const float* logits;   // [rows][experts]
    const float* outputs;  // [places][width]
    float* residual;
    Choice* choices;  // [rows][chosen], by rising expert
    int* sources;     // [places]: each one's row, or -1
    int* owners;      // [places / 8]: their expert, or -1
    int rows, places, width, experts, chosen, normalised;
    float scale;
};

// The `libm` crate's `expf`, operation by operation, for an `x` that is not positive.
FN float exponential(float x) {
    u32 bits = __float_as_uint(x) & 0x7fffffffu;
    if (bits > 0x7f800000u) return x;
    if (bits >= 0x42cff1b5u) return 0.0f;
    if (bits <= 0x39000000u) return 1.0f + x;
    int k = bits > 0x3f851592u ? (int)(1.4426950216f * x - 0.5f) : bits > 0x3eb17218u ? -1 : 0;
    float high = x - (float)k * 6.9314575195e-01f, low = (float)k * 1.4286067653e-06f, r = high - low;
    float c = r - r * r * (1.6666625440e-1f + r * r * -2.7667332906e-3f);
    float y = 1.0f + (r * c / (2.0f - c) - low + high);
    // In two steps, so that a subnormal result is rounded once.
    if (k < -126) y *= __uint_as_float((127 - 102) << 23), k += 102;
    return y * __uint_as_float((127 + k) << 23);
}

// A row to a block. Every thread works out the sums for itself, since they have to be added in order.
KERNEL(route, 128, ExpertsArgs) {
    __shared__ float powers[MOST_EXPERTS], merits[MOST_EXPERTS];
    __shared__ int ranked[MOST_EXPERTS];
    const float* logits = a.logits + (size_t)blockIdx.x * a.experts;
    float peak = __uint_as_float(0xff800000u), total = 0.0f;
    for (int e = threadIdx.x % 32; e < a.experts; e += 32) peak = fmaxf(peak, logits[e]);
    FOR(i, 5) peak = fmaxf(peak, exchange(peak, 1 << i));
    _Pragma("unroll 1") for (int e = threadIdx.x; e < a.experts; e += 128) {
        // One logit that is not finite spoils the total, and so every weight.
        powers[e] = is_number(logits[e]) ? exponential(logits[e] - peak) : NOT_A_NUMBER;
    }
    __syncthreads();
    for (int e = 0; e < a.experts; e++) total += powers[e];
    _Pragma("unroll 1") for (int e = threadIdx.x; e < a.experts; e += 128) merits[e] = fmaxf(powers[e] / total, -1.0f);
    __syncthreads();
    _Pragma("unroll 1") for (int e = threadIdx.x; e < a.experts; e += 128) {
        int rank = 0;
        for (int other = 0; other < a.experts; other++) rank += merits[other] > merits[e] || (merits[other] == merits[e] && other < e);
        ranked[rank] = e;
    }
    __syncthreads();
    _Pragma("unroll 1") for (int rank = threadIdx.x; rank < a.chosen; rank += 128) {
        int expert = ranked[rank], lower = 0;
        float sum = 0.0f;
        _Pragma("unroll 1") for (int i = 0; i < a.chosen; i++) sum += powers[ranked[i]] / total, lower += ranked[i] < expert;
        float divisor = a.normalised ? fmaxf(sum, __uint_as_float(0x00800000u)) : 1.0f;
        a.choices[blockIdx.x * a.chosen + lower] = {expert, 0, powers[expert] / total / divisor * a.scale};
    }
}

// One block gives each choice its place. The order within an expert's places changes no bit.
KERNEL(assign, 256, ExpertsArgs) {
    __shared__ int counts[MOST_EXPERTS], starts[MOST_EXPERTS];
    int choices = a.rows * a.chosen;
    for (int e = threadIdx.x; e < a.experts; e += 256) counts[e] = 0;
    for (int place = threadIdx.x; place < a.places; place += 256) {
        a.sources[place] = -1;
        if (place % 8 == 0) a.owners[place / 8] = -1;
    }
    __syncthreads();
    for (int i = threadIdx.x; i < choices; i += 256) a.choices[i].place = atomicAdd(&counts[a.choices[i].expert], 1);
    __syncthreads();
    _Pragma("unroll 1") for (int e = threadIdx.x; e < a.experts; e += 256) {
        int start = 0;
        for (int lower = 0; lower < e; lower++) start += (counts[lower] + 7) & ~7;
        starts[e] = start;
    }
    __syncthreads();
    for (int i = threadIdx.x; i < choices; i += 256) {
        int expert = a.choices[i].expert, place = a.choices[i].place += starts[expert];
        a.sources[place] = i / a.chosen;
        if (place % 8 == 0) a.owners[place / 8] = expert;
    }
}

// Adds a row's experts to it, and so ends the block. The grid is [rows][width / 256].
KERNEL(combine, 256, ExpertsArgs) {
    int at = blockIdx.y * 256 + threadIdx.x;
    if (at >= a.width) return;
    float sum = 0.0f;
    for (int i = 0; i < a.chosen; i++) {
        Choice choice = a.choices[blockIdx.x * a.chosen + i];
        sum += a.outputs[(size_t)choice.place * a.width + at] * choice.weight;
    }
    float& out = a.residual[(size_t)blockIdx.x * a.width + at];
    out = short_float(out + sum);
}
