// What all kernels share. They give the bits of crates/kernels, so `*` and `+` must round apart, and only fmaf may fuse:
// scripts/build-ptx compiles them so.
//
// The files of this folder are compiled for both CUDA and Vulkan. So they are CUDA C without templates, lambdas, references or
// pointers to `const`, and every thread of a block must come to each `exchange`, since Vulkan's may go through shared memory.
#include "dialect.h"

#define THREAD ((int)threadIdx.x)
#define BLOCK_X ((int)blockIdx.x)
#define BLOCK_Y ((int)blockIdx.y)
#define BLOCK_Z ((int)blockIdx.z)

#define LOG2_E 1.44269504088896340736f
#define LOWEST __uint_as_float(0xff7fffffu)
#define MINUS_INFINITY __uint_as_float(0xff800000u)
#define NOT_A_NUMBER __uint_as_float(0x7fc00000u)

// What becomes of a result.
static const int STORE = 0, ADD = 1, ADD_AND_ROUND = 2;

FN u32 word(uint4 v, int i) { return i == 0 ? v.x : i == 1 ? v.y : i == 2 ? v.z : v.w; }
// Half float `i` of the eight in `v`.
FN u16 half_of(uint4 v, int i) { return (u16)(word(v, i / 2) >> (i % 2 * 16)); }

// Neither a NaN nor an infinity.
FN bool is_number(float x) { return (__float_as_uint(x) & 0x7fffffffu) < 0x7f800000u; }

// The sum of 16 lanes, in the CPU's order: by halves down to four lanes, and then (0 + 1) + (2 + 3).
FN float sum_lanes(float value) {
    FOR(i, 4) value = value + exchange(value, i < 2 ? 8 >> i : i - 1);
    return value;
}

// What RMSNorm multiplies a row by, given its sum of squares.
FN float norm_scale(float squares, int width, float epsilon) {
    float mean = squares / (float)width + epsilon;
    return is_number(mean) ? 1.0f / sqrtf(mean) : NOT_A_NUMBER;
}

// `exp2` of crates/kernels/src/exp.rs.
FN float power_of_two(float x) {
    float ROUNDER = 12583039.0f;
    x = fmaxf(x, -64.0f);
    float whole = x + ROUNDER, f = x - (whole - ROUNDER);
    float p = fmaf(fmaf(fmaf(1.3264727e-3f, f, 9.671513e-3f), f, 5.5507336e-2f), f, 0.24022242f);
    return fmaf(fmaf(p, f, 0.693147f), f, 1.0f) * __uint_as_float(__float_as_uint(whole) << 23);
}

// `Precision::Half.round`: a block's output. What a `ShortFloat` cannot hold becomes a NaN.
FN float short_float(float x) {
    const int BIAS = (127 - 32) << 9;
    u32 sign = __float_as_uint(x) & 0x80000000u, bits = __float_as_uint(x) ^ sign;
    if (bits > (u32)(0x7fff + BIAS) << 14) return NOT_A_NUMBER;
    int rounded = (int)((bits + 0x1fff + (bits >> 14 & 1)) >> 14);
    return __uint_as_float(sign | (rounded > BIAS ? rounded << 14 : 0));
}

// 256 inputs of eight rows as 12-bit integers, in the order in which tensor cores take them. Those multiply bytes, so an
// input is two digits, 16 * high + low.
struct Rounded {
    uint4 digits[8][32];  // [group][row, quarter]: the high digits in the group's two halves, then the low ones
    uint2 sums[32];       // [row, quarter]: the high and the low bytes of the sums of each 16 inputs
    float scales[8];
};
