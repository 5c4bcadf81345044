// What comes before each linear layer. Every kernel here leaves its rows both as floats and rounded, for either kind of weights.
#include "common.h"

struct RowArgs {
    const float* inputs;
    const float* weights;  // of the norm
    const int* sources;    // if set, which input row each row is made of; -1 leaves it as it was
    float* floats;
    Rounded* rounded;
    int width;
    float epsilon, sharpness, limit;
    int gate_step, up_start;  // where the gates and the ups lie in an input row
};

// A warp writes 256 values of a row, which `value` gives by their indices. It rounds as crates/kernels/src/linear/inputs.rs does.
template <class Value> FN void write_superblock(const RowArgs& a, int row, int superblock, Value value) {
    int lane = threadIdx.x % 32, group = lane / 4, quarter = lane % 4, start = superblock * 256 + group * 32 + quarter * 4;
    float x[8] = {};
    if (start < a.width) {
        FOR(i, 8) x[i] = value(start + i / 4 * 16 + i % 4);
        FOR(side, 2) *(float4*)(a.floats + (size_t)row * a.width + start + side * 16) =
            make_float4(x[4 * side], x[4 * side + 1], x[4 * side + 2], x[4 * side + 3]);
    }
    u32 bits = (127 - 60) << 23;
    FOR(i, 8) bits = max(bits, __float_as_uint(x[i]) & 0x7fffffffu);
    FOR(i, 5) bits = max(bits, exchange(bits, 1 << i));
    bool is_finite = bits < 0x7f800000u;
    float peak = __uint_as_float(bits), factor = 2047.0f / peak;

    u32 high[2] = {}, low[2] = {}, sums[2] = {};
    FOR(i, 8) {
        int n = is_finite ? __float2int_rn(x[i] * factor) : 0;
        high[i / 4] |= (u32)(n >> 4 & 255) << (i % 4 * 8);
        low[i / 4] |= (u32)(n & 15) << (i % 4 * 8);
        sums[i / 4] += n;
    }
    FOR(side, 2) FOR(i, 2) sums[side] += exchange(sums[side], 1 << i);
    Rounded& out = a.rounded[row / 8 * ((a.width + 255) / 256) + superblock];
    out.digits[group][row % 8 * 4 + quarter] = make_uint4(high[0], high[1], low[0], low[1]);
    u8* bytes = (u8*)&out.sums[row % 8 * 4 + group / 2] + group % 2 * 2;
    bytes[quarter / 2 * 4 + quarter % 2] = (quarter % 2 ? sums[1] : sums[0]) >> (quarter / 2 ? 0 : 8);
    if (lane == 0) out.scales[row % 8] = is_finite ? peak / 2047.0f : NOT_A_NUMBER;
}

// RMSNorm, a row to a block. Only 16 lanes can share the sum of squares, so the other threads fetch for them.
KERNEL(normalise, 1024, RowArgs) {
    const int STAGED = 8192;
    __shared__ float staged[STAGED], scale;
    int source = a.sources ? a.sources[blockIdx.x] : blockIdx.x;
    if (source < 0) return;
    const float* row = a.inputs + (size_t)source * a.width;
    float squares = 0.0f;
    for (int first = 0; first < a.width; first += STAGED) {
        int count = min(STAGED, a.width - first);
        FOR(i, STAGED / 1024) if (i * 1024 + threadIdx.x < count)
            staged[i * 1024 + threadIdx.x] = load<float>(row + first + i * 1024 + threadIdx.x);
        __syncthreads();
        if (threadIdx.x < 32) {
            _Pragma("unroll 16") for (int i = threadIdx.x % 16; i < count; i += 16) squares = fmaf(staged[i], staged[i], squares);
            float so_far = norm_scale(squares, a.width, a.epsilon);
            if (threadIdx.x == 0) scale = so_far;
        }
        __syncthreads();
    }
    for (int superblock = threadIdx.x / 32; superblock * 256 < a.width; superblock += 32)
        write_superblock(a, blockIdx.x, superblock, [&](int i) { return load<float>(row + i) * scale * load<float>(a.weights + i); });
}

// The grid of these is [rows][superblocks / 4].
template <class Value> FN void elementwise(const RowArgs& a, Value value) {
    int superblock = blockIdx.y * 4 + threadIdx.x / 32;
    if (superblock * 256 < a.width && !(a.sources && a.sources[blockIdx.x] < 0)) write_superblock(a, blockIdx.x, superblock, value);
}

KERNEL(identity, 128, RowArgs) {
    elementwise(a, [&](int i) { return load<float>(a.inputs + (size_t)blockIdx.x * a.width + i); });
}

template <class Activation> FN void gated(const RowArgs& a, Activation activation) {
    const float* row = a.inputs + (size_t)blockIdx.x * 2 * a.width;
    elementwise(a, [&](int i) {
        return activation(load<float>(row + i * a.gate_step), load<float>(row + i * a.gate_step + a.up_start));
    });
}

KERNEL(swiglu, 128, RowArgs) {
    gated(a, [](float gate, float up) { return gate / (power_of_two(fminf(gate * -LOG2_E, 127.0f)) + 1.0f) * up; });
}

KERNEL(clamped_swiglu, 128, RowArgs) {
    gated(a, [&](float gate, float up) {
        if (!is_number(gate) || !is_number(up)) return NOT_A_NUMBER;
        gate = fminf(gate, a.limit);
        float power = power_of_two(fminf(-a.sharpness * gate, 88.0f) * LOG2_E);
        return gate / (1.0f + power) * (fmaxf(fminf(up, a.limit), -a.limit) + 1.0f);
    });
}
