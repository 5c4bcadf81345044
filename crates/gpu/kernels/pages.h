// The KV cache.
//
// A page holds 64 positions, in half floats or as integer_pages.h says. In floats, for each key-value head it has
//     keys[dimension / 8][position][dimension % 8], and then values[dimension / 2][position % 16][dimension % 2][position / 16].
// Latent attention has one head and stores no values, since a value is the start of its key. An indexer's keys follow those.
#include "common.h"

static const int QUERIES = 4, MOST_KEY_WIDTH = 640;

struct Row { int position, table; };  // `table` is where its session's pages begin in `pages`

// What all structs of arguments begin with.
struct Heads {
    float* projected;  // [rows][queries, keys, values][key_width]
    i64* pages;        // their addresses
    int heads, kv_heads, value_heads, key_width;  // `value_heads` is `kv_heads`, or 0
    int first_key, value_width;                   // `first_key` counts the half floats of a page before the keys
};

FN float* projected_of(Heads h, int row, int head) { return h.projected + ((i64)row * (h.heads + h.kv_heads + h.value_heads) + head) * h.key_width; }
FN u16* keys_of(Heads h, int page, int kv_head) { return (u16*)load(h.pages + page) + (h.first_key + kv_head * 128 * h.key_width); }
FN u16* values_of(Heads h, int page, int kv_head) { return keys_of(h, page, kv_head) + 64 * h.key_width; }

struct Products { float of[QUERIES][4]; };

// For a block of 64 threads, of which each 16 name one `query` and one page's `keys`. Gives a thread that `has_work` the products
// of all four queries with its lane's four keys. All threads must come here, and must meet before they come again.
FN Products products_of(float* query, u16* keys, int key_width, bool has_work) {
    __shared__ float4 queries[QUERIES][MOST_KEY_WIDTH / 4];
    int lane = THREAD % 16, vectors = key_width / 8;
    for (int i = lane; i < key_width / 4; i += 16) queries[THREAD / 16][i] = load((float4*)query + i);
    __syncthreads();
    Products sums;
    FOR(q, QUERIES) FOR(v, 4) sums.of[q][v] = 0.0f;
    if (!has_work) return sums;

    uint4* stored = (uint4*)keys + lane;
    uint4 next[2][4];
    FOR(e, 2) FOR(v, 4) next[e][v] = load(stored + (e * 64 + v * 16));
    UNROLL(1) for (int first = 0; first < vectors; first += 2) FOR(e, 2) if (e == 0 || first + e < vectors) {
        float k[4][8];
        FOR(v, 4) FOR(d, 8) k[v][d] = widen(half_of(next[e][v], d));
        if (first + 2 + e < vectors) FOR(v, 4) next[e][v] = load(stored + ((first + 2 + e) * 64 + v * 16));
        FOR(q, QUERIES) FOR(side, 2) {
            float4 x = queries[q][(first + e) * 2 + side];
            int d = side * 4;
            FOR(v, 4) sums.of[q][v] = fmaf(k[v][d + 3], x.w, fmaf(k[v][d + 2], x.z, fmaf(k[v][d + 1], x.y, fmaf(k[v][d], x.x, sums.of[q][v]))));
        }
    }
    return sums;
}
