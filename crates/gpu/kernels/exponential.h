// The exponential of routers and gates.

// The `libm` crate's `expf`, operation by operation.
FN float exponential(float x) {
    u32 bits = __float_as_uint(x) & 0x7fffffffu;
    bool is_negative = bits != __float_as_uint(x);
    if (bits > 0x7f800000u) return x;
    if (bits >= (is_negative ? 0x42cff1b5u : 0x42b17218u)) return __uint_as_float(is_negative ? 0u : 0x7f800000u);
    if (bits <= 0x39000000u) return 1.0f + x;
    int k = bits <= 0x3eb17218u ? 0 : is_negative ? -1 : 1;
    if (bits > 0x3f851592u) k = __float2int_rz(1.4426950216f * x + (float)k * 0.5f);
    float high = x - (float)k * 6.9314575195e-01f, low = (float)k * 1.4286067653e-06f, r = high - low;
    float c = r - r * r * (1.6666625440e-1f + r * r * -2.7667332906e-3f);
    float y = 1.0f + (r * c / (2.0f - c) - low + high);
    // In two steps, of which the first is exact, so that a subnormal result is rounded once.
    return y * __uint_as_float((u32)(127 + k / 2) << 23) * __uint_as_float((u32)(127 + k - k / 2) << 23);
}

// `sigmoid` of crates/model/src/decoder/mod.rs.
FN float sigmoid(float x) { return is_number(x) ? 1.0f / (1.0f + exponential(-x)) : NOT_A_NUMBER; }
