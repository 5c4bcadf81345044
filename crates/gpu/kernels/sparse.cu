// Sparse attention, as crates/model/src/decoder/indexer.rs has it: an indexer scores all of a row's positions, and the best are
// gathered into pages of the row's own, for attention. A row that has few enough positions gathers them all.
#include "pages.h"
#include "integer_pages.h"

struct SparseArgs {
    Heads h;         // the indexer's, whose keys follow the latents in each page
    float* weights;  // [rows][heads]
    float* residual;
    Row* rows;
    float* scores;    // these three begin at `first_row`: [rows][most_pages * 64],
    int* positions;   // [rows][chosen],
    uint4* gathered;  // and [rows][pages of the chosen]
    int first_row, most_pages, chosen, width;
};

// The first half of the key's LayerNorm. The grid is [rows].
KERNEL(centre, 64, SparseArgs) {
    float* key = projected_of(a.h, BLOCK_X, a.h.heads);
    float sum = __uint_as_float(0x80000000u);
    for (int i = 0; i < a.h.key_width; i++) sum = sum + key[i];
    __syncthreads();
    UNROLL(1) for (int i = THREAD; i < a.h.key_width; i += 64) key[i] = key[i] - sum / (float)a.h.key_width;
    UNROLL(1) for (int head = THREAD; head < a.h.heads; head += 64)
        if (!is_number(a.weights[BLOCK_X * a.h.heads + head])) a.residual[(i64)BLOCK_X * a.width] = NOT_A_NUMBER;
}

// The grid is [rows][most_pages / 4]. A thread has one lane of one page.
KERNEL(index_scores, 64, SparseArgs) {
    int index = a.first_row + BLOCK_X, page = BLOCK_Y * 4 + THREAD / 16;
    Row row = a.rows[index];
    int last_page = row.position / 64;
    if (row.position < a.chosen || BLOCK_Y * 4 > last_page) return;
    u16* keys = keys_of(a.h, row.table + min(page, last_page), 0);
    float sums[4];
    FOR(v, 4) sums[v] = 0.0f;
    UNROLL(1) for (int first = 0; first < a.h.heads; first += QUERIES) {
        Products products = products_of(projected_of(a.h, index, first + THREAD / 16), keys, a.h.key_width, page <= last_page);
        FOR(q, QUERIES) FOR(v, 4) sums[v] = fmaf(fmaxf(products.of[q][v], 0.0f), a.weights[index * a.h.heads + first + q], sums[v]);
        __syncthreads();
    }
    // Adding zero leaves only the positive one.
    if (page <= last_page) FOR(v, 4) a.scores[((i64)BLOCK_X * a.most_pages + page) * 64 + v * 16 + THREAD % 16] = sums[v] + 0.0f;
}

// An integer that rises with the score.
FN u32 rank_of(float score) {
    u32 bits = __float_as_uint(score);
    return bits >= 0x80000000u ? ~bits : bits | 0x80000000u;
}

// Lists a row's best positions in their order. Of equal scores, the earlier are chosen. The grid is [rows].
KERNEL(choose, 256, SparseArgs) {
    __shared__ int counts[256];
    __shared__ int ties[256];
    int index = a.first_row + BLOCK_X, count = a.rows[index].position + 1;
    if (count <= a.chosen) return;
    float* scores = a.scores + (i64)BLOCK_X * a.most_pages * 64;

    // The rank of the last to be chosen, a byte at a time, and how many are still wanted of those that begin so.
    u32 least = 0;
    int wanted = a.chosen;
    UNROLL(1) for (int shift = 24; shift >= 0; shift -= 8) {
        counts[THREAD] = 0;
        __syncthreads();
        UNROLL(1) for (int at = THREAD; at < count; at += 256) {
            u32 within = (rank_of(scores[at]) ^ least) >> shift;
            if (within < 256) COUNT_UP(counts[within]);
        }
        __syncthreads();
        int byte = 255;
        UNROLL(1) for (; counts[byte] < wanted; byte--) wanted -= counts[byte];
        least |= (u32)byte << shift;
        __syncthreads();
    }

    // Each thread has a run of positions, and learns how many are chosen before it.
    int length = (count + 255) / 256, start = THREAD * length, end = min(count, start + length), better = 0, tied = 0;
    UNROLL(1) for (int at = start; at < end; at++) {
        if (!is_number(scores[at])) a.residual[(i64)index * a.width] = NOT_A_NUMBER;
        better += rank_of(scores[at]) > least ? 1 : 0;
        tied += rank_of(scores[at]) == least ? 1 : 0;
    }
    counts[THREAD] = better;
    ties[THREAD] = tied;
    __syncthreads();
    if (start >= end) return;
    better = 0;
    tied = 0;
    for (int earlier = 0; earlier < THREAD; earlier++) {
        better += counts[earlier];
        tied += ties[earlier];
    }
    UNROLL(1) for (int at = start; at < end; at++) {
        u32 rank = rank_of(scores[at]);
        if (rank > least || (rank == least && tied < wanted)) a.positions[BLOCK_X * a.chosen + better + min(tied, wanted)] = at;
        better += rank > least ? 1 : 0;
        tied += rank == least ? 1 : 0;
    }
}

// Slots beyond the last chosen get its latent again, which attention hides.
FN int source_of(SparseArgs a, Row row, int slot) {
    int place = min(BLOCK_Y * 64 + slot, min(row.position, a.chosen - 1));
    return row.position < a.chosen ? place : a.positions[BLOCK_X * a.chosen + place];
}
FN uint4* gathered_page(SparseArgs a) { return a.gathered + ((i64)BLOCK_X * ((a.chosen + 63) / 64) + BLOCK_Y) * (a.h.first_key / 8); }

// The grid of both is [rows][pages of the chosen].
KERNEL(gather, 256, SparseArgs) {
    Row row = a.rows[a.first_row + BLOCK_X];
    if (BLOCK_Y * 64 > row.position) return;
    int slot = THREAD % 64, position = source_of(a, row, slot), vectors = a.h.first_key / (64 * 8);
    uint4* from = (uint4*)a.h.pages[row.table + position / 64] + position % 64;
    uint4* to = gathered_page(a) + slot;
    for (int v = THREAD / 64; v < vectors; v += 4) to[v * 64] = load(from + v * 64);
}
KERNEL(gather_integers, 256, SparseArgs) {
    Row row = a.rows[a.first_row + BLOCK_X];
    if (BLOCK_Y * 64 > row.position) return;
    int slot = THREAD / 4, quarter = THREAD % 4, position = source_of(a, row, slot), at = position % 64;
    int slices = (a.h.first_key / 8 - SCALE_VECTORS) / KEY_VECTORS;
    uint4* from = (uint4*)a.h.pages[row.table + position / 64];
    uint4* to = gathered_page(a);
    for (int slice = 0; slice < slices; slice++) {
        high_of(to, slice, slot)[quarter] = load(high_of(from, slice, at) + quarter);
        if (quarter < 2) low_of(to, slice, slot)[quarter] = load(low_of(from, slice, at) + quarter);
    }
    if (quarter < 2) ((u32*)(to + slices * KEY_VECTORS))[quarter * 64 + slot] = ((u32*)(from + slices * KEY_VECTORS))[quarter * 64 + at];
}
