// Products with quantised weights of any format, as the CPU has laid them out. They serve the formats that have no module of their
// own, and experts that come from the machine's memory. The terms and their order are those of crates/kernels/src/linear/mod.rs.
//
// A block has one slab, and a tile of rows.
#include "linear.h"
#include "slab_formats.h"

FN Superblock superblock_of(SlabArgs a, int matrix, int index) {
    u32* words = (u32*)weights_of(a.linear, matrix) + ((i64)BLOCK_Y * a.slab_words + index * a.superblock_words) * 32 + THREAD % 32;
    Superblock it = {words, min(a.linear.inputs / 32 - index * 8, 8)};
    return it;
}

FN Rounded* inputs_of(LinearArgs a, int row, int superblock) { return a.rounded + ((first_input_row(a) + row) / 8 * ((a.inputs + 255) / 256) + superblock); }

// Of the 16 inputs on one side of a group.
FN int sum_of(uint2 sums, int group, int side) {
    int shift = (group % 2 * 2 + side) * 8;
    return ((int)(sums.x << (24 - shift)) >> 24) * 256 + (int)(sums.y >> shift & 255);
}

// Without offsets the second product is zero, which changes no sum.
FN float term_of(int dot, float scale, int offset_dot, float offset, float of_inputs) { return ((float)dot * scale + (float)offset_dot * offset) * of_inputs; }

// For the first `rows` of eight. The warps take a run each, and then a row each, whose terms they add in order.
FN void few(SlabArgs a, int rows) {
    __shared__ float terms[8][8][32];
    int lane = THREAD % 32, warp = THREAD / 32, first_row = BLOCK_X * 8, matrix = matrix_of_row(a.linear, first_row);
    int run_halves = run_halves_of(a), halves = a.linear.inputs / 16;
    if (matrix < 0) return;
    float sum = 0.0f;
    UNROLL(1) for (int first = 0; first < halves; first += 8 * run_halves) {
        int start = first + warp * run_halves;
        if (start < halves) {
            Superblock s = superblock_of(a, matrix, start / 16);
            Rounded* x = inputs_of(a.linear, first_row, start / 16);
            int dots[8], offset_dots[8];
            float scale = 0.0f, offset = 0.0f;
            FOR(row, rows) dots[row] = offset_dots[row] = 0;
            UNROLL(1) for (int group = start % 16 / 2; 2 * group < start % 16 + run_halves; group++) {
                Group w = group_of(a, s, group);
                FOR(side, 2) if (run_halves == 1 && side != start % 2) w.multipliers[side] = 0;
                scale = start % 2 == 0 ? w.scales[0] : w.scales[1];
                offset = w.offset;
                FOR(row, rows) {
                    int high[2] = {0, 0}, low[2] = {0, 0};
                    FOR(quarter, 4) {
                        uint4 digits = load(&x->digits[group][row * 4 + quarter]);
                        FOR(side, 2) {
                            high[side] = add_four_products(high[side], w.bytes[side][quarter], word(digits, side));
                            low[side] = add_four_products(low[side], w.bytes[side][quarter], word(digits, 2 + side));
                        }
                    }
                    FOR(side, 2) dots[row] += (high[side] * 16 + low[side]) * w.multipliers[side];
                }
                if (has_offsets_in(a)) FOR(row, rows) {
                    uint2 sums = load(&x->sums[row * 4 + group / 2]);
                    FOR(side, 2) offset_dots[row] += sum_of(sums, group, side) * w.minimums[side];
                }
            }
            FOR(row, rows) terms[warp][row][lane] = term_of(dots[row], scale, offset_dots[row], offset, load(&x->scales[row]));
        }
        __syncthreads();
        if (warp < rows) FOR(turn, 8) if (first + turn * run_halves < halves) sum = sum + terms[turn][warp][lane];
        __syncthreads();
    }
    if (warp < rows) finish(a.linear, matrix, first_row + warp, BLOCK_Y * 32 + lane, sum);
}

KERNEL(slabs_1, 256, SlabArgs) { few(a, 1); }
KERNEL(slabs_4, 256, SlabArgs) { few(a, 4); }
KERNEL(slabs_8, 256, SlabArgs) { few(a, 8); }

#ifdef __CUDACC__
#include "tensor_cores.h"

// For 16 or 32 rows. The warps unpack a superblock together, and then take eight rows each. Of lane 4g + q's results,
// [tile][2 * i + j] is output 16 * tile + 8 * i + g of row 2q + j.
CROWDED_KERNEL(slabs_many, 128, 4, SlabArgs) {
    __shared__ __align__(16) uint2 bytes[8][32][4];
    __shared__ int4 integers[8][32];
    __shared__ float4 floats[8][32];
    int lane = THREAD % 32, warp = THREAD / 32, first_row = BLOCK_X * tile_rows_of(a) + warp * 8;
    int matrix = matrix_of_row(a.linear, BLOCK_X * tile_rows_of(a));
    if (matrix < 0) return;
    bool has_rows = warp * 8 < tile_rows_of(a) && first_row < a.linear.rows && matrix_of_row(a.linear, first_row) >= 0;
    float sums[2][4] = {};
    UNROLL(1) for (int superblock = 0; superblock * 256 < a.linear.inputs; superblock++) {
        Superblock s = superblock_of(a, matrix, superblock);
        UNROLL(1) for (int group = warp; group < s.groups; group += 4) {
            Group w = group_of(a, s, group);
            FOR(i, 2) ((uint4*)bytes[group][lane])[i] = make_uint4(w.bytes[0][2 * i], w.bytes[1][2 * i], w.bytes[0][2 * i + 1], w.bytes[1][2 * i + 1]);
            integers[group][lane] = make_int4(w.multipliers[0], w.multipliers[1], w.minimums[0], w.minimums[1]);
            floats[group][lane] = make_float4(w.scales[0], w.scales[1], w.offset, 0.0f);
        }
        __syncthreads();
        if (has_rows) {
            Rounded* x = inputs_of(a.linear, first_row, superblock);
            float2 of_inputs = load((float2*)x->scales + lane % 4);
            int dots[2][4] = {}, offset_dots[2][4] = {};
            UNROLL(1) for (int group = 0; group < s.groups; group++) {
                uint4 digits = load(&x->digits[group][lane]);
                uint2 own[2][2];
                int4 factors[2][2];
                FOR(tile, 2) FOR(i, 2) {
                    own[tile][i] = bytes[group][16 * tile + 8 * i + lane / 4][lane % 4];
                    factors[tile][i] = integers[group][16 * tile + 8 * i + lane / 4];
                }
                if (has_offsets_in(a)) FOR(j, 2) {
                    uint2 both = load(&x->sums[(lane % 4 * 2 + j) * 4 + group / 2]);
                    FOR(tile, 2) FOR(i, 2)
                        offset_dots[tile][2 * i + j] += sum_of(both, group, 0) * factors[tile][i].z + sum_of(both, group, 1) * factors[tile][i].w;
                }
                FOR(side, 2) {
                    FOR(tile, 2) {
                        int high[4] = {}, low[4] = {};
                        u32 near = side == 0 ? own[tile][0].x : own[tile][0].y, far = side == 0 ? own[tile][1].x : own[tile][1].y;
                        mma16_ss(high, near, far, word(digits, side));
                        mma16_ss(low, near, far, word(digits, 2 + side));
                        FOR(at, 4) dots[tile][at] += (high[at] * 16 + low[at]) * (side == 0 ? factors[tile][at / 2].x : factors[tile][at / 2].y);
                    }
                    if ((2 * group + side + 1 & run_halves_of(a) - 1) == 0) FOR(tile, 2) FOR(at, 4) {
                        float4 f = floats[group][16 * tile + at / 2 * 8 + lane / 4];
                        sums[tile][at] += term_of(dots[tile][at], side == 0 ? f.x : f.y, offset_dots[tile][at], f.z, at % 2 ? of_inputs.y : of_inputs.x);
                        dots[tile][at] = offset_dots[tile][at] = 0;
                    }
                }
            }
        }
        __syncthreads();
    }
    if (has_rows) FOR(tile, 2) FOR(at, 4)
        finish(a.linear, matrix, first_row + lane % 4 * 2 + at % 2, BLOCK_Y * 32 + 16 * tile + at / 2 * 8 + lane / 4, sums[tile][at]);
}
#endif
