// What comes before each linear layer. These kernels leave their rows both as floats and rounded, for either kind of weights.
#include "common.h"
#include "exponential.h"

struct RowArgs {
    float* inputs;
    float* weights;  // of the norm. Or gates, which lie as the inputs do
    int* sources;    // if set, which input row each row is made of; -1 leaves it as it was
    float* floats;
    Rounded* rounded;
    int width;
    int stride, head_stride;  // between the inputs of rows, and of heads
    int head_rows;            // between the results of heads
    float epsilon, sharpness, limit;
    int gate_step, up_start;  // where the gates and the ups lie in an input row
    int finish, padding;      // the first and the next are for `add_normed`
    float gain;
};

static const int IDENTITY = 0, NORM = 1, SWIGLU = 2, CLAMPED_SWIGLU = 3, GELU = 4, GATED = 5;

// Value `i` of what `function` makes of a row. Only a norm has a `scale`.
FN float value_of(RowArgs a, int function, float* row, float scale, int i) {
    if (function == IDENTITY) return load(row + i);
    if (function == NORM) return load(row + i) * scale * load(a.weights + i);
    if (function == GATED) return load(row + i) * sigmoid(load(a.weights + (i64)BLOCK_X * a.stride + i));
    float gate = load(row + i * a.gate_step), up = load(row + (i * a.gate_step + a.up_start));
    if (function == SWIGLU) return gate / (power_of_two(fminf(gate * -LOG2_E, 127.0f)) + 1.0f) * up;
    if (function == GELU) return gate / (1.0f + power_of_two(fminf(-(1.595769f * gate * (1.0f + 0.044715f * gate * gate)), 88.0f) * LOG2_E)) * up;
    if (!is_number(gate) || !is_number(up)) return NOT_A_NUMBER;
    gate = fminf(gate, a.limit);
    float power = power_of_two(fminf(-a.sharpness * gate, 88.0f) * LOG2_E);
    return gate / (1.0f + power) * (fmaxf(fminf(up, a.limit), -a.limit) + 1.0f);
}

// Each 32 threads write 256 values of the block's row. They round as crates/kernels/src/linear/inputs.rs does.
FN void write_superblocks(RowArgs a, int function, float* inputs, float scale, int first_superblock) {
    int row = BLOCK_Z * a.head_rows + BLOCK_X, superblock = first_superblock + THREAD / 32;
    int lane = THREAD % 32, group = lane / 4, quarter = lane % 4, start = superblock * 256 + group * 32 + quarter * 4;
    MAY_LEAVE(superblock * 256 >= a.width);
    float x[8];
    FOR(i, 8) x[i] = 0.0f;
    if (start < a.width) {
        FOR(i, 8) x[i] = value_of(a, function, inputs, scale, start + i / 4 * 16 + i % 4);
        FOR(side, 2) *(float4*)(a.floats + (i64)row * a.width + (start + side * 16)) =
            make_float4(x[4 * side], x[4 * side + 1], x[4 * side + 2], x[4 * side + 3]);
    }
    u32 bits = (127 - 60) << 23;
    FOR(i, 8) bits = max(bits, __float_as_uint(x[i]) & 0x7fffffffu);
    FOR(i, 5) bits = max(bits, exchange(bits, 1 << i));
    bool is_finite = bits < 0x7f800000u;
    float peak = __uint_as_float(bits), factor = 2047.0f / peak;

    u32 high[2] = {0, 0}, low[2] = {0, 0}, sums[2] = {0, 0};
    FOR(i, 8) {
        int n = is_finite ? __float2int_rn(x[i] * factor) : 0;
        high[i / 4] |= (u32)(n >> 4 & 255) << (i % 4 * 8);
        low[i / 4] |= (u32)(n & 15) << (i % 4 * 8);
        sums[i / 4] += (u32)n;
    }
    FOR(side, 2) FOR(i, 2) sums[side] += exchange(sums[side], 1 << i);
    if (superblock * 256 >= a.width) return;
    Rounded* result = a.rounded + (row / 8 * ((a.width + 255) / 256) + superblock);
    result->digits[group][row % 8 * 4 + quarter] = make_uint4(high[0], high[1], low[0], low[1]);
    u8* bytes = (u8*)&result->sums[row % 8 * 4 + group / 2] + group % 2 * 2;
    bytes[quarter / 2 * 4 + quarter % 2] = (u8)((quarter % 2 == 1 ? sums[1] : sums[0]) >> (quarter < 2 ? 8 : 0));
    if (lane == 0) result->scales[row % 8] = is_finite ? peak / 2047.0f : NOT_A_NUMBER;
}

// RMSNorm's factor for a row, for all of 1,024 threads. Only 16 lanes can share the sum of squares, so the others fetch for them.
FN float scale_of_row(RowArgs a, float* row) {
    __shared__ float staged[STAGED];
    __shared__ float scale;
    float squares = 0.0f;
    for (int first = 0; first < a.width; first += STAGED) {
        int count = min(STAGED, a.width - first);
        if (first > 0) __syncthreads();
        FOR(i, STAGED / 1024) if (i * 1024 + THREAD < count) staged[i * 1024 + THREAD] = row[first + i * 1024 + THREAD];
        __syncthreads();
        if (THREAD < 16) UNROLL(16) for (int i = THREAD; i < count; i += 16) squares = fmaf(staged[i], staged[i], squares);
    }
    squares = sum_lanes(squares);
    if (THREAD == 0) scale = norm_scale(squares, a.width, a.epsilon);
    __syncthreads();
    return scale;
}

// The grid of these three is [rows], or for the second [rows][1][heads].
KERNEL(normalise, 1024, RowArgs) {
    int source = ELEMENT_OR(a.sources, BLOCK_X, BLOCK_X, a.inputs);
    if (source < 0) return;
    float* row = a.inputs + (i64)source * a.stride;
    float scale = scale_of_row(a, row);
    for (int first = 0; first * 256 < a.width; first += 32) write_superblocks(a, NORM, row, scale, first);
}

// The exceptions. This one leaves the normed row where it was.
KERNEL(normalise_in_place, 1024, RowArgs) {
    float* row = a.inputs + (i64)BLOCK_X * a.stride + BLOCK_Z * a.head_stride;
    float scale = scale_of_row(a, row);
    UNROLL(1) for (int i = THREAD; i < a.width; i += 1024) row[i] = row[i] * scale * load(a.weights + i);
}

// This one adds it to the row of `floats`, and multiplies the sum by the gain.
KERNEL(add_normed, 1024, RowArgs) {
    float* row = a.inputs + (i64)BLOCK_X * a.stride;
    float* sums = a.floats + (i64)BLOCK_X * a.width;
    float scale = scale_of_row(a, row);
    UNROLL(1) for (int i = THREAD; i < a.width; i += 1024) {
        float sum = (sums[i] + row[i] * scale * load(a.weights + i)) * a.gain;
        sums[i] = a.finish == ADD_AND_ROUND ? short_float(sum) : sum;
    }
}

// The grid of the rest is [rows][superblocks / 4][heads].
FN void elementwise(RowArgs a, int function) {
    if (ELEMENT_OR(a.sources, BLOCK_X, 0, a.inputs) < 0) return;
    write_superblocks(a, function, a.inputs + (i64)BLOCK_X * a.stride + BLOCK_Z * a.head_stride, 0.0f, BLOCK_Y * 4);
}

KERNEL(identity, 128, RowArgs) { elementwise(a, IDENTITY); }
KERNEL(swiglu, 128, RowArgs) { elementwise(a, SWIGLU); }
KERNEL(clamped_swiglu, 128, RowArgs) { elementwise(a, CLAMPED_SWIGLU); }
KERNEL(gelu, 128, RowArgs) { elementwise(a, GELU); }
KERNEL(gated, 128, RowArgs) { elementwise(a, GATED); }
