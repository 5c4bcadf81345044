// What all kernels share. They give the bits of crates/kernels, so `*` and `+` must round apart, and only fmaf may fuse:
// scripts/build-ptx compiles them so.
typedef unsigned char u8;
typedef unsigned short u16;
typedef unsigned u32;

#define FN static __device__ __forceinline__
// Each kernel takes one struct, `a`, of which src/arguments.rs has a copy.
#define KERNEL(name, threads, Args) extern "C" __global__ void __launch_bounds__(threads) name(const Args a)
// An unrolled loop, so that the arrays that it indexes stay in registers.
#define FOR(i, n) _Pragma("unroll") for (int i = 0; i < (n); i++)

#define LOG2_E 1.44269504088896340736f
#define LOWEST __uint_as_float(0xff7fffffu)
#define NOT_A_NUMBER __uint_as_float(0x7fc00000u)

// Only for memory that the running kernel does not write.
template <class T> FN T load(const void* at) { return __ldg((const T*)at); }
FN u32 word(const uint4& v, int i) { return i == 0 ? v.x : i == 1 ? v.y : i == 2 ? v.z : v.w; }
// Half float `i` of the eight in `v`.
FN u16 half_of(const uint4& v, int i) { return word(v, i / 2) >> (i % 2 * 16); }
template <class T> FN T exchange(T value, int lane_mask) { return __shfl_xor_sync(~0u, value, lane_mask); }

// Neither a NaN nor an infinity.
FN bool is_number(float x) { return (__float_as_uint(x) & 0x7fffffffu) < 0x7f800000u; }

FN float widen(u16 half) {
    float value;
    asm("cvt.f32.f16 %0, %1;" : "=f"(value) : "h"(half));
    return value;
}

FN u16 narrow(float value) {
    u16 half;
    asm("cvt.rn.f16.f32 %0, %1;" : "=h"(half) : "f"(value));
    return half;
}

// The sum of 16 lanes, in the CPU's order: by halves down to four lanes, and then (0 + 1) + (2 + 3).
FN float sum_lanes(float value) {
    FOR(i, 4) value += exchange(value, i < 2 ? 8 >> i : i - 1);
    return value;
}

// What RMSNorm multiplies a row by, given each lane's sum of squares.
FN float norm_scale(float squares, int width, float epsilon) {
    float mean = sum_lanes(squares) / (float)width + epsilon;
    return is_number(mean) ? 1.0f / sqrtf(mean) : NOT_A_NUMBER;
}

// `exp2` of crates/kernels/src/exp.rs.
FN float power_of_two(float x) {
    const float ROUNDER = 12583039.0f;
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
    int rounded = (bits + 0x1fff + (bits >> 14 & 1)) >> 14;
    return __uint_as_float(sign | (rounded > BIAS ? rounded << 14 : 0));
}

// 256 inputs of eight rows as 12-bit integers, in the order in which tensor cores take them. Those multiply bytes, so an
// input is two digits, 16 * high + low.
struct Rounded {
    uint4 digits[8][32];  // [group][row, quarter]: the high digits in the group's two halves, then the low ones
    uint2 sums[32];       // [row, quarter]: the high and the low bytes of the sums of each 16 inputs
    float scales[8];
};
