// IEEE's 32-bit floats, made of what Vulkan promises: exact integers, and a sum and a product that are rounded to nearest.
// Every `float` of a kernel is a `real`, so no other file depends on what a driver does with floats.

// What src/vulkan/probe.rs has seen the driver get right. The rest is done in integers.
[vk::constant_id(0)] const bool FUSES = false;
[vk::constant_id(1)] const bool KEEPS_SUBNORMALS = false;
[vk::constant_id(2)] const bool WIDENS = false;

static const uint SIGN = 0x80000000u, INFINITE = 0x7f800000u, LEAST_NORMAL = 0x00800000u, QUIET = 0x7fc00000u;

struct real {
    uint bits;
    __implicit_conversion(10) __init(float value) { bits = asuint(value); }
    __init(int value) { bits = asuint(float(value)); }
    uint size() { return bits & ~SIGN; }
    bool is_nan() { return size() > INFINITE; }
    bool is_subnormal() { return size() - 1 < LEAST_NORMAL - 1; }
    // As an integer that compares as the float does, unless that is a NaN.
    int rank() { return int(bits) < 0 ? -int(size()) : int(size()); }
};
uint __float_as_uint(real x) { return x.bits; }
real __uint_as_float(uint bits) {
    real x;
    x.bits = bits;
    return x;
}

// The driver's own operations, which it may not contract.
#define NATIVE(instruction) real(spirv_asm { %exact:$$float = instruction; OpDecorate %exact NoContraction; result:$$float = OpCopyObject %exact })
real native_sum(real a, real b) { float x = asfloat(a.bits), y = asfloat(b.bits); return NATIVE(OpFAdd $x $y); }
real native_product(real a, real b) { float x = asfloat(a.bits), y = asfloat(b.bits); return NATIVE(OpFMul $x $y); }
real native_fma(real a, real b, real c) {
    float x = asfloat(a.bits), y = asfloat(b.bits), z = asfloat(c.bits);
    return NATIVE(OpExtInst glsl450 Fma $x $y $z);
}
real native_widen(uint halves) {
    return real(spirv_asm { %both:$$float2 = OpExtInst glsl450 UnpackHalf2x16 $halves; result:$$float = OpCompositeExtract %both 0 });
}

// `significand * 2^exponent`
struct Scaled { uint64_t significand; int exponent; };

// Of a finite number, with the top of its significand at bit 23. A zero gets an exponent far below any other.
Scaled unpacked(real x) {
    uint field = x.size() >> 23, whole = x.size() - ((max(field, 1u) - 1) << 23);
    int shift = 23 - int(firstbithigh(whole | 1));
    return {uint64_t(whole << shift), whole == 0 ? -1000 : int(max(field, 1u)) - 150 - shift};
}

// The nearest float. The significand is below 2^63. If it is inexact, it has 26 bits or more, of which the last is set.
real rounded(uint sign, Scaled x) {
    uint high = uint(x.significand >> 32), low = uint(x.significand);
    int top = high != 0 ? 32 + int(firstbithigh(high)) : int(firstbithigh(low | 1));
    int dropped = max(top - 23, -149 - x.exponent), by = clamp(dropped, 1, 63), field = x.exponent + dropped + 149;
    uint64_t nearly_half = (uint64_t(1) << (by - 1)) - 1 + (x.significand >> by & 1);
    uint kept = dropped > 0 ? uint((x.significand + nearly_half) >> by) : low << (-dropped & 31);
    bool is_zero = (high | low) == 0 || dropped > 63;
    return __uint_as_float(sign | (is_zero ? 0 : field > 253 ? INFINITE : (uint(field) << 23) + kept));
}

// The significand for a greater exponent. Whatever is shifted out sets its last bit.
int64_t aligned(Scaled x, int exponent) {
    int by = min(exponent - x.exponent, 63);
    uint64_t kept = x.significand >> by;
    return int64_t(kept | uint64_t(kept << by != x.significand ? 1 : 0));
}

real integer_fma(real a, real b, real c) {
    uint sign = (a.bits ^ b.bits) & SIGN, greater = max(a.size(), b.size()), lesser = min(a.size(), b.size());
    if (greater > INFINITE || c.is_nan()) return __uint_as_float(QUIET);
    if (greater == INFINITE) return __uint_as_float(lesser == 0 || c.bits == (sign ^ SIGN | INFINITE) ? QUIET : sign | INFINITE);
    if (c.size() == INFINITE) return c;
    // Both begin at bit 60 or 61, so the one that is shifted loses bits only where they cannot cancel.
    Scaled x = unpacked(a), y = unpacked(b), z = unpacked(c);
    Scaled product = {x.significand * y.significand << 14, x.exponent + y.exponent - 14}, addend = {z.significand << 37, z.exponent - 37};
    int exponent = max(product.exponent, addend.exponent);
    bool agree = sign == (c.bits & SIGN);
    int64_t sum = aligned(product, exponent) + (agree ? aligned(addend, exponent) : -aligned(addend, exponent));
    return rounded(sum == 0 ? sign & c.bits : sum < 0 ? sign ^ SIGN : sign, {uint64_t(sum < 0 ? -sum : sum), exponent});
}

// Whether a driver that flushes could have changed this result.
bool is_doubtful(real result, real a, real b, real c) {
    return !KEEPS_SUBNORMALS && (result.size() <= LEAST_NORMAL || a.is_subnormal() || b.is_subnormal() || c.is_subnormal());
}
real operator+(real a, real b) {
    real sum = native_sum(a, b);
    return is_doubtful(sum, a, b, b) ? integer_fma(a, 1.0f, b) : sum;
}
real operator*(real a, real b) {
    real product = native_product(a, b);
    return is_doubtful(product, a, b, b) ? integer_fma(a, b, __uint_as_float(SIGN)) : product;
}
real fmaf(real a, real b, real c) {
    real result = native_fma(a, b, c);
    return !FUSES || is_doubtful(result, a, b, c) ? integer_fma(a, b, c) : result;
}
__prefix real operator-(real a) { return __uint_as_float(a.bits ^ SIGN); }
real operator-(real a, real b) { return a + -b; }

// Vulkan lets quotients and roots be some units off. Kernels take few, so all are done in integers.
real operator/(real a, real b) {
    uint sign = (a.bits ^ b.bits) & SIGN;
    bool is_infinite = a.size() == INFINITE || b.size() == 0, is_zero = a.size() == 0 || b.size() == INFINITE;
    if (a.is_nan() || b.is_nan() || (is_infinite && is_zero)) return __uint_as_float(QUIET);
    if (is_infinite || is_zero) return __uint_as_float(is_zero ? sign : sign | INFINITE);
    Scaled x = unpacked(a), y = unpacked(b);
    // Long division, seven bits at a time, stays within 32 bits.
    uint rest = uint(x.significand), divisor = uint(y.significand), quotient = 0;
    [ForceUnroll] for (int i = 0; i < 4; i++) {
        quotient = (quotient << 7) + (rest << 7) / divisor;
        rest = (rest << 7) % divisor;
    }
    return rounded(sign, {uint64_t(quotient | min(rest, 1u)), x.exponent - y.exponent - 28});
}
real sqrtf(real a) {
    if (a.size() == 0 || a.bits >= INFINITE) return a.size() == 0 || a.bits == INFINITE ? a : __uint_as_float(QUIET);
    Scaled x = unpacked(a);
    int shift = 30 + (x.exponent & 1);
    uint64_t square = x.significand << shift, root = 0;
    [loop] for (uint64_t bit = 1 << 27; bit != 0; bit >>= 1) if ((root + bit) * (root + bit) <= square) root += bit;
    return rounded(0, {root | uint64_t(root * root != square ? 1 : 0), (x.exponent - shift) / 2});
}

bool operator==(real a, real b) { return a.rank() == b.rank() && !a.is_nan(); }
bool operator!=(real a, real b) { return !(a == b); }
bool operator>(real a, real b) { return a.rank() > b.rank() && !a.is_nan() && !b.is_nan(); }
real fmaxf(real a, real b) { return __uint_as_float(a > b || b.is_nan() ? a.bits : b.bits); }
real fminf(real a, real b) { return __uint_as_float(b > a || b.is_nan() ? a.bits : b.bits); }

// For less than 2^22. Adding 1.5 * 2^23 leaves the nearest integer in the last bits.
int __float2int_rn(real x) { return int(native_sum(x, 12582912.0f).bits - 0x4b400000u); }
int __float2int_rz(real x) { return int(asfloat(x.bits)); }

real widen(uint16_t half) {
    uint bits = uint(half), size = bits & 0x7fff;
    if (WIDENS) return native_widen(bits);
    uint small = native_product(real(int(size)), 5.9604644775390625e-8f).bits, large = (size << 13) + (size < 0x7c00 ? 112u << 23 : 224u << 23);
    return __uint_as_float((bits ^ size) << 16 | (size < 0x400 ? small : large));
}
// For at most 65,504. Adding a half rounds what is too small for a normal half float to the right place.
uint16_t narrow(real x) {
    uint size = x.size(), small = native_sum(__uint_as_float(size), 0.5f).bits - 0x3f000000u;
    uint large = (size - (112u << 23) + 0xfff + (size >> 13 & 1)) >> 13;
    return uint16_t((x.bits ^ size) >> 16 | (size < 113u << 23 ? small : large));
}
