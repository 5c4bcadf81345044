// Grouped-query attention, with the sums of crates/kernels/src/attention.rs: lane l of 16 runs a softmax of its own over
// positions l, l + 16, ..., and rescales at each page. A hidden position changes no bit, and so neither does a hidden page.
//
// A page holds 64 positions in half floats. For each key-value head it has
//     keys[dimension / 8][position][dimension % 8], and then values[dimension / 2][position % 16][dimension % 2][position / 16].
#include "common.h"

const int QUERIES = 4, MOST_HEAD_WIDTH = 256;

struct Row { int position, table; };  // `table` is where its session's pages begin in `pages`

// Up to four queries of one session, for each key-value head. A session's queries count [row][head within its group].
struct Task {
    int first_row, first_position;  // of the session's share of the batch
    int first, count;               // of the task's queries
    int table, pages;               // `pages` up to the last query's
    int scratch;                    // the pages of all tasks before it
};

struct AttentionArgs {
    float* projected;  // [rows][queries, keys, values]
    float* residual;
    float* attended;
    const Row* rows;
    const float2* turns;  // [rows][pairs]: RoPE's sines and cosines, from the host's `libm`
    const Task* tasks;
    u16* const* pages;
    const float *query_norm, *key_norm, *sinks;  // or null
    float4* weights;                             // these two are [task and page][key-value head][query][lane]
    float* decays;
    float* shares;  // [task][key-value head][query][lane]
    int width, heads, kv_heads, head_width, window, pairs_are_halves;
    float scale, epsilon;
};

FN u16* keys_of(const AttentionArgs& a, int page, int kv_head) {
    return (u16*)load<size_t>(a.pages + page) + kv_head * 128 * a.head_width;
}
FN u16* values_of(const AttentionArgs& a, int page, int kv_head) { return keys_of(a, page, kv_head) + 64 * a.head_width; }
FN float bounded(float x, float most) { return x != x ? 0.0f : fminf(fmaxf(x, -most), most); }
#define MOST_ATTENDED 1099511627776.0f

// The heads' norms, RoPE, and the new keys and values. The grid is [rows][all heads].
KERNEL(append, 64, AttentionArgs) {
    Row row = a.rows[blockIdx.x];
    int head = blockIdx.y, pairs = a.head_width / 2, slot = row.position % 64, page = row.table + row.position / 64;
    bool is_query = head < a.heads, is_value = head >= a.heads + a.kv_heads;
    float* x = a.projected + ((size_t)blockIdx.x * gridDim.y + head) * a.head_width;
    const float* norm = is_query ? a.query_norm : is_value ? nullptr : a.key_norm;
    float scale = 0.0f;
    if (norm) {
        for (int i = threadIdx.x % 16; i < a.head_width; i += 16) scale = fmaf(x[i], x[i], scale);
        scale = norm_scale(scale, a.head_width, a.epsilon);
        __syncthreads();
    }
    _Pragma("unroll 1") for (int pair = threadIdx.x; pair < pairs; pair += 64) {
        int at[2] = {a.pairs_are_halves ? pair : 2 * pair, a.pairs_are_halves ? pair + pairs : 2 * pair + 1};
        float in[2];
        FOR(i, 2) in[i] = norm ? x[at[i]] * scale * norm[at[i]] : x[at[i]];
        float2 turn = a.turns[blockIdx.x * pairs + pair];
        FOR(i, 2) {
            float y = is_value ? in[i] : i ? in[1] * turn.y + in[0] * turn.x : in[0] * turn.y - in[1] * turn.x;
            float most = is_query ? MOST_ATTENDED : 65504.0f, kept = bounded(y, most);
            // What had to be clamped makes the row's result wrong, and it must show that.
            if (kept != y) a.residual[(size_t)blockIdx.x * a.width] = NOT_A_NUMBER;
            int d = at[i], kv_head = (head - a.heads) % a.kv_heads;
            if (is_query) x[d] = kept;
            else if (is_value) values_of(a, page, kv_head)[(d / 2 * 16 + slot % 16) * 8 + d % 2 * 4 + slot / 16] = narrow(kept);
            else keys_of(a, page, kv_head)[(d / 8 * 64 + slot) * 8 + d % 8] = narrow(kept);
        }
    }
}

struct Query { int row, position, head; };

// Beyond its count, a task repeats its last query.
FN Query query_of(const AttentionArgs& a, const Task& task, int kv_head, int q) {
    int group = a.heads / a.kv_heads, index = task.first + min(q, task.count - 1);
    return {task.first_row + index / group, task.first_position + index / group, kv_head * group + index % group};
}
FN int first_page(const AttentionArgs& a, const Task& task) { return max(query_of(a, task, 0, 0).position + 1 - a.window, 0) / 64; }
FN size_t scratch_of(const AttentionArgs& a, const Task& task, int kv_head) {
    return ((size_t)task.scratch * a.kv_heads + kv_head) * QUERIES * 16 + threadIdx.x % 16;
}

// The grid is [tasks][pages / 4][key-value heads]. A thread has one lane of one page.
KERNEL(scores, 64, AttentionArgs) {
    __shared__ float4 queries[QUERIES][MOST_HEAD_WIDTH / 4];
    Task task = a.tasks[blockIdx.x];
    int kv_head = blockIdx.z, lane = threadIdx.x % 16, start = first_page(a, task) + blockIdx.y * 4, page = start + threadIdx.x / 16;
    if (start >= task.pages) return;
    Query query = query_of(a, task, kv_head, threadIdx.x / 16);
    const float* floats = a.projected + ((size_t)query.row * (a.heads + 2 * a.kv_heads) + query.head) * a.head_width;
    for (int i = lane; i < a.head_width / 4; i += 16) queries[threadIdx.x / 16][i] = load<float4>(floats + 4 * i);
    __syncthreads();
    if (page >= task.pages) return;

    const uint4* stored = (const uint4*)keys_of(a, task.table + page, kv_head) + lane;
    float sums[QUERIES][4] = {};
    uint4 next[2][4];
    FOR(e, 2) FOR(v, 4) next[e][v] = load<uint4>(stored + e * 64 + v * 16);
    _Pragma("unroll 1") for (int first = 0; first < a.head_width / 8; first += 2) FOR(e, 2) {
        float keys[4][8];
        FOR(v, 4) FOR(d, 8) keys[v][d] = widen(half_of(next[e][v], d));
        if (first + 2 < a.head_width / 8) FOR(v, 4) next[e][v] = load<uint4>(stored + (first + 2 + e) * 64 + v * 16);
        FOR(q, QUERIES) FOR(side, 2) {
            float4 x = queries[q][(first + e) * 2 + side];
            FOR(v, 4) {
                const float* k = keys[v] + side * 4;
                sums[q][v] = fmaf(k[3], x.w, fmaf(k[2], x.z, fmaf(k[1], x.y, fmaf(k[0], x.x, sums[q][v]))));
            }
        }
    }
    float4* out = a.weights + scratch_of(a, task, kv_head) + page * a.kv_heads * QUERIES * 16;
    FOR(q, QUERIES) out[q * 16] = make_float4(sums[q][0] * a.scale, sums[q][1] * a.scale, sums[q][2] * a.scale, sums[q][3] * a.scale);
}

// One query's scores become weights. A maximum is exact in any order, so 16 runs of pages go at once.
// The grid is [tasks][queries][key-value heads].
KERNEL(weigh, 256, AttentionArgs) {
    __shared__ float peaks[16][16];
    Task task = a.tasks[blockIdx.x];
    Query query = query_of(a, task, blockIdx.z, blockIdx.y);
    int lane = threadIdx.x % 16, run = threadIdx.x / 16, first = first_page(a, task), step = a.kv_heads * QUERIES * 16;
    int length = (task.pages - first + 15) / 16, start = first + run * length, end = min(task.pages, start + length);
    float4* weights = a.weights + scratch_of(a, task, blockIdx.z) + blockIdx.y * 16;
    float* decays = a.decays + scratch_of(a, task, blockIdx.z) + blockIdx.y * 16;
    auto sees = [&](int page, int v) { return (u32)(query.position - (page * 64 + v * 16 + lane)) < (u32)a.window; };
    auto raise = [&](float peak, int page, float4 s) {
        float four[4] = {s.x, s.y, s.z, s.w};
        FOR(v, 4) if (sees(page, v)) peak = fmaxf(peak, four[v]);
        return peak;
    };
    float peak = LOWEST;
    for (int page = start; page < end; page++) peak = raise(peak, page, weights[page * step]);
    peaks[run][lane] = peak;
    __syncthreads();
    peak = LOWEST;
    for (int earlier = 0; earlier < run; earlier++) peak = fmaxf(peak, peaks[earlier][lane]);
    _Pragma("unroll 1") for (int page = start; page < end; page++) {
        float4 s = weights[page * step];
        float old = peak;
        peak = raise(peak, page, s);
        auto weight = [&](int v, float score) { return sees(page, v) ? power_of_two(score - peak) : 0.0f; };
        weights[page * step] = make_float4(weight(0, s.x), weight(1, s.y), weight(2, s.z), weight(3, s.w));
        decays[page * step] = power_of_two(old - peak);
    }
    __syncthreads();
    if (threadIdx.x >= 32) return;

    float total = 0.0f;
    _Pragma("unroll 8") for (int page = first; page < task.pages; page++) {
        float4 w = weights[page * step];
        total = total * decays[page * step] + w.x + w.y + w.z + w.w;
    }
    FOR(i, 16) peak = fmaxf(peak, peaks[i][lane]);
    float sink = a.sinks ? bounded(a.sinks[query.head], MOST_ATTENDED) * LOG2_E : LOWEST, highest = fmaxf(peak, sink);
    FOR(i, 4) highest = fmaxf(highest, exchange(highest, 1 << i));
    float decay = power_of_two(peak - highest);
    total = sum_lanes(total * decay);
    if (a.sinks) total += is_number(a.sinks[query.head]) ? power_of_two(sink - highest) : NOT_A_NUMBER;
    if (threadIdx.x < 16) a.shares[((blockIdx.x * a.kv_heads + blockIdx.z) * QUERIES + blockIdx.y) * 16 + lane] = decay / total;
}

// A thread has one lane of a task in PAIRS pairs of dimensions, and must take the pages in order.
// The grid is [pairs / (8 * PAIRS)][tasks][key-value heads].
template <int PAIRS> FN void values(const AttentionArgs& a) {
    Task task = a.tasks[blockIdx.y];
    int kv_head = blockIdx.z, lane = threadIdx.x % 16, pair = (blockIdx.x * 8 + threadIdx.x / 16) * PAIRS;
    if (2 * pair >= a.head_width) return;
    int step = a.kv_heads * QUERIES * 16;
    const float4* weights = a.weights + scratch_of(a, task, kv_head);
    const float* decays = a.decays + scratch_of(a, task, kv_head);
    float sums[QUERIES][2 * PAIRS] = {};
    _Pragma("unroll (8 / PAIRS)") for (int page = first_page(a, task); page < task.pages; page++) {
        const uint4* stored = (const uint4*)values_of(a, task.table + page, kv_head) + pair * 16 + lane;
        float x[2 * PAIRS][4];
        FOR(p, PAIRS) {
            uint4 halves = load<uint4>(stored + p * 16);
            FOR(i, 8) x[2 * p + i / 4][i % 4] = widen(half_of(halves, i));
        }
        FOR(q, QUERIES) {
            float4 w = load<float4>(weights + page * step + q * 16);
            float decay = load<float>(decays + page * step + q * 16);
            FOR(d, 2 * PAIRS)
                sums[q][d] = fmaf(w.w, x[d][3], fmaf(w.z, x[d][2], fmaf(w.y, x[d][1], fmaf(w.x, x[d][0], decay * sums[q][d]))));
        }
    }
    FOR(q, QUERIES) {
        Query query = query_of(a, task, kv_head, q);
        float share = a.shares[((blockIdx.y * a.kv_heads + kv_head) * QUERIES + q) * 16 + lane];
        float* out = a.attended + ((size_t)query.row * a.heads + query.head) * a.head_width + pair * 2;
        FOR(d, 2 * PAIRS) {
            // Hidden positions add zeros of either sign. Adding zero leaves only the positive one.
            float output = sum_lanes(sums[q][d] * share) + 0.0f;
            if (lane == 0 && q < task.count) out[d] = output;
        }
    }
}
KERNEL(values_2, 128, AttentionArgs) { values<2>(a); }
KERNEL(values_4, 128, AttentionArgs) { values<4>(a); }
