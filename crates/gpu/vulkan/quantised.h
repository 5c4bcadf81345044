// Quantised weights times rounded inputs, by dot products of four bytes. cuda/quantised.h says how the weights lie.
//
// A thread has all 256 inputs of a tile for a *pair* of outputs, g and g + 8, so no integer sum leaves it. A format's file gives:
//     TILE_BYTES, and its RUNS of weights that share a float
//     codes(a, share, group, quarter): four signed bytes for each [half of the group][output]
//     scaled(share, output, group, first_half, second_half): what a group's two sums add to its run's
//     term(a, share, output, run, dot, sums): a run's term, given the inputs' `sums`
#include "linear.h"

// A pair's share of a tile.
struct Share {
    uint4* tile;
    int pair;
    uint4 head[2];
    uint4 plane(int index, int quarter) { return load(tile + (16 + index * 32 + pair * 4 + quarter)); }
    // The low four bits of a group's codes, in the K-quants.
    uint4 low_bits(int group, int quarter) { return plane(group / 2, quarter) >> (group % 2 * 4) & 0x0f0f0f0f; }
};

// One row's sums of each 16 inputs, as in `Rounded`.
struct InputSums {
    uint2 quarters[4];
    // Times four signed bytes for each quarter.
    int times(uint4 factors) {
        int high = 0, low = 0;
        // The low bytes are unsigned, so each is taken as a signed one and 128.
        FOR(i, 4) {
            high = dot4add_i8packed(word(factors, i), quarters[i].x, high);
            low = dot4add_i8packed(word(factors, i), quarters[i].y ^ 0x80808080u, low) + 128 * dot4add_i8packed(word(factors, i), 0x01010101, 0);
        }
        return high * 256 + low;
    }
};

// The scales of Q4_K and Q5_K, of which four lie in each word that this gives. The minimums lie likewise, a word further on.
uint2 six_bits(uint low, uint high) { return uint2(low & 0x3f3f3f3f, (high & 0x0f0f0f0f) | (low >> 2 & 0x30303030)); }
int six_bit_scale(uint4 head, int group) {
    uint2 scales = six_bits(head.y, head.w);
    return int((group < 4 ? scales.x : scales.y) >> (group % 4 * 8) & 255);
}
float term_with_minimums(uint4 head, int dot, InputSums sums) {
    uint2 minimums = six_bits(head.z, head.w >> 4);
    uint4 two = minimums.xxyy >> uint4(0, 16, 0, 16);
    int offset = sums.times(((two & 0xff) | (two & 0xff00) << 8) * 0x0101);
    return (float)dot * widen(half_of(head, 0)) + (float)offset * -widen(half_of(head, 1));
}

// For formats with a 16-bit scale for each 32 weights.
float term_of_group(LinearArgs a, uint4 head, int run, int dot) {
    return (float)dot * (a.scales_are_bfloats != 0 ? __uint_as_float((u32)half_of(head, run) << 16) : widen(half_of(head, run)));
}

// One run's terms, or their sums so far, as [row][output of the pair].
struct Terms { float of[8][2]; };

Terms terms_of(LinearArgs a, Share share, Rounded* x, int first_row, int rows, int run) {
    int dots[8][2];
    FOR(row, rows) FOR(output, 2) dots[row][output] = 0;
    FOR(within, 8 / RUNS) {
        int group = run * (8 / RUNS) + within;
        uint4 weights[4];
        FOR(quarter, 4) weights[quarter] = codes(a, share, group, quarter);
        FOR(row, rows) {
            int4 high = 0, low = 0;
            FOR(quarter, 4) {
                uint4 digits = load(&x->digits[group][(first_row + row) * 4 + quarter]);
                [ForceUnroll] for (int i = 0; i < 4; i++) {
                    high[i] = dot4add_i8packed(weights[quarter][i], digits[i / 2], high[i]);
                    low[i] = dot4add_i8packed(weights[quarter][i], digits[2 + i / 2], low[i]);
                }
            }
            int4 both = high * 16 + low;
            dots[row][0] += scaled(share, 0, group, both.x, both.z);
            dots[row][1] += scaled(share, 1, group, both.y, both.w);
        }
    }
    Terms terms;
    FOR(row, rows) {
        InputSums sums;
        FOR(quarter, 4) sums.quarters[quarter] = x->sums[(first_row + row) * 4 + quarter];
        FOR(output, 2) terms.of[row][output] = term(a, share, output, run, dots[row][output], sums) * x->scales[first_row + row];
    }
    return terms;
}

int superblocks_of(LinearArgs a) { return (a.inputs + 255) / 256; }
Rounded* inputs_of(LinearArgs a, int row, int superblock) { return a.rounded + ((first_input_row(a) + row) / 8 * superblocks_of(a) + superblock); }

Share share_of(LinearArgs a, int matrix, int strip, int superblock) {
    Share share;
    share.tile = (uint4*)(weights_of(a, matrix) + (i64)(strip * superblocks_of(a) + superblock) * TILE_BYTES);
    share.pair = THREAD % 8;
    FOR(output, 2) share.head[output] = load(share.tile + (share.pair + 8 * output));
    return share;
}

// A block has 16 outputs of up to four rows, and takes eight superblocks at a time, so that few outputs still fill a GPU.
void deep(LinearArgs a, int rows) {
    __shared__ float waiting[8 * RUNS][4 * 16];
    int first_row = BLOCK_X * rows, matrix = matrix_of_row(a, first_row), turn = THREAD / 8;
    if (matrix < 0) return;
    float sum = 0.0f;
    UNROLL(1) for (int first = 0; first < superblocks_of(a); first += 8) {
        int turns = min(8, superblocks_of(a) - first);
        if (turn < turns) {
            Share share = share_of(a, matrix, BLOCK_Y, first + turn);
            FOR(run, RUNS) {
                Terms terms = terms_of(a, share, inputs_of(a, first_row, first + turn), first_row % 8, rows, run);
                FOR(row, rows) FOR(output, 2) waiting[turn * RUNS + run][row * 16 + output * 8 + share.pair] = terms.of[row][output];
            }
        }
        GroupMemoryBarrierWithGroupSync();
        if (THREAD < rows * 16) for (int i = 0; i < turns * RUNS; i++) sum = sum + waiting[i][THREAD];
        GroupMemoryBarrierWithGroupSync();
    }
    if (THREAD < rows * 16) finish(a, matrix, first_row + THREAD / 16, BLOCK_Y * 16 + THREAD % 16, sum);
}
KERNEL(deep_1, 64, LinearArgs) { deep(a, 1); }
KERNEL(deep_4, 64, LinearArgs) { deep(a, 4); }

// A block has 128 outputs of eight rows, and its threads share nothing.
KERNEL(bulk, 64, LinearArgs) {
    int first_row = BLOCK_X * 8, matrix = matrix_of_row(a, first_row), strip = BLOCK_Y * 8 + THREAD / 8;
    if (matrix < 0) return;
    Terms sums;
    FOR(row, 8) FOR(output, 2) sums.of[row][output] = 0.0f;
    UNROLL(1) for (int superblock = 0; superblock < superblocks_of(a); superblock++) {
        Share share = share_of(a, matrix, strip, superblock);
        UNROLL(1) for (int run = 0; run < RUNS; run++) {
            Terms terms = terms_of(a, share, inputs_of(a, first_row, superblock), 0, 8, run);
            FOR(row, 8) FOR(output, 2) sums.of[row][output] = sums.of[row][output] + terms.of[row][output];
        }
    }
    FOR(row, 8) FOR(output, 2) finish(a, matrix, first_row + row, strip * 16 + output * 8 + THREAD % 8, sums.of[row][output]);
}
