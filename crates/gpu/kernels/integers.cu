// Attention in integers, as crates/kernels/src/integers defines it. `append` rounds, each back end's attend.h sums up segments, and
// `finish` merges those.
#include "append.h"
#include "integer_pages.h"

static const int SEGMENT_PAGES = 8, MOST_SLICES = MOST_KEY_WIDTH / 64 + 1;
#define MOST_VALUE 127.0f
#define MOST_KEY 2032.0f
#define MOST_WEIGHT 32767.0f
#define LEAST_PEAK __uint_as_float(0x21800000u)
// Adding this rounds to an integer, and leaves that in the lowest bits.
#define ROUNDER 12582912.0f

// One part of a query.
struct QueryScale {
    float scale;
    int offset;  // what its products lack, since the keys' low digits have no sign
};

// Some queries of one session, for each key-value head. A session's queries count [row][head within its group].
struct Task {
    int first_row, first_position;  // of the session's share of the batch
    int first, count;               // of the task's queries
    int table;
    int first_result, shares;  // where the session's results begin, and how many each query has
    int share;                 // the task's segment. If there is only one share, it has all segments
};

// What `finish` needs of a row's task.
struct Shared { int position, first_result, shares; };

struct RoundArgs {
    AppendArgs append;
    uint4* queries;  // [rows][heads]: each slice's 64 high digits and 64 low ones, and then two `QueryScale`s. A query is 16 * high + low
};

struct IntegerArgs {
    Heads h;
    uint4* queries;
    Task* tasks;
    Shared* rows;
    float* results;   // [rows][heads][shares]: whole slices of sums, and then a `Softmax` and two spare floats
    float* attended;  // [rows][heads][value_width]
    float* sinks;     // or null
    int window;
    float scale;
};

// A key's first part is as wide as a value. Only latent attention has a second.
FN int value_slices(Heads h) { return (h.value_width + 63) / 64; }
FN int key_slices(Heads h) { return value_slices(h) + (h.key_width - h.value_width + 63) / 64; }
FN bool are_in_keys(Heads h) { return h.value_heads == 0; }
FN int scales_at(Heads h) { return key_slices(h) * KEY_VECTORS + (are_in_keys(h) ? 0 : value_slices(h) * VALUE_VECTORS); }
FN uint4* page_of(Heads h, int page, int kv_head) { return (uint4*)load(h.pages + page) + kv_head * (scales_at(h) + SCALE_VECTORS); }
FN uint4* digits_of(Heads h, uint4* queries, int place, int slice) { return queries + ((i64)place * (key_slices(h) * 8 + 1) + slice * 8); }
FN QueryScale* scales_of(Heads h, uint4* queries, int place) { return (QueryScale*)digits_of(h, queries, place, key_slices(h)); }
FN int result_floats(Heads h) { return value_slices(h) * 64 + 4; }
FN int first_visible(IntegerArgs a, int position) { return max(position + 1 - a.window, 0); }

FN float rough_power(float x) {
    x = fmaxf(x, -64.0f);
    float whole = x + ROUNDER, f = x - (whole - ROUNDER);
    float power = fmaf(fmaf(fmaf(0.05500893f, f, 0.24221095f), f, 0.6932829f), f, 1.0f);
    return __uint_as_float(__float_as_uint(power) + (__float_as_uint(whole) << 23));
}

struct Softmax { float peak, total; };
// With what the earlier sums must be multiplied by, and the later.
struct Merged { Softmax both; float kept, added; };

FN Softmax softmax_of(float peak, float total) {
    Softmax softmax = {peak, total};
    return softmax;
}
FN Merged merged(Softmax earlier, Softmax later) {
    float peak = fmaxf(earlier.peak, later.peak), lesser = rough_power(fminf(earlier.peak, later.peak) - peak), one = 1.0f;
    Merged it;
    it.kept = later.peak > earlier.peak ? lesser : one;
    it.added = later.peak > earlier.peak ? one : lesser;
    it.both = softmax_of(peak, later.total * it.added + earlier.total * it.kept);
    return it;
}
// What a page's sums are multiplied by, if its greatest weight times its value's scale is `top`.
FN float step_of(IntegerArgs a, float top) { return are_in_keys(a.h) ? top * (16.0f / MOST_WEIGHT) : top * (1.0f / MOST_WEIGHT); }

__shared__ float staged[MOST_SLICES * 64];

FN int turned_together(int slices) { return (slices & -slices) * 64; }

// The Hadamard turn of some staged slices, by all `threads`. They meet before and after it.
FN void turn(int first, int slices, int threads) {
    UNROLL(1) for (int stride = 1; stride < turned_together(slices); stride *= 2) {
        __syncthreads();
        UNROLL(1) for (int pair = THREAD; pair < slices * 32; pair += threads) {
            int at = first * 64 + 2 * pair - (pair & (stride - 1));
            float x = staged[at], y = staged[at + stride];
            staged[at] = x + y;
            staged[at + stride] = x - y;
        }
    }
    __syncthreads();
}

// Turns and rounds the staged slices of one part of the block's head, and stores them.
FN void round_part(RoundArgs a, int part, int first, int slices) {
    Heads h = a.append.h;
    Row row = a.append.rows[BLOCK_X];
    int head = BLOCK_Y, slot = row.position % 64, place = BLOCK_X * h.heads + head;
    bool is_query = head < h.heads, is_value = head >= h.heads + h.kv_heads;
    turn(first, slices, 64);
    float peak = LEAST_PEAK, most = is_value ? MOST_VALUE : MOST_KEY;
    UNROLL(1) for (int i = THREAD % 32; i < slices * 64; i += 32) peak = fmaxf(peak, __uint_as_float(__float_as_uint(staged[first * 64 + i]) & 0x7fffffffu));
    FOR(i, 5) peak = fmaxf(peak, exchange(peak, 1 << i));
    float factor = most / peak, step = peak / most;
    u32 sum = 0;
    UNROLL(1) for (int i = THREAD % 32; i < slices * 64; i += 32) sum += (u32)__float2int_rn(staged[first * 64 + i] * factor);
    FOR(i, 5) sum += exchange(sum, 1 << i);

    uint4* page = page_of(h, row.table + row.position / 64, is_query ? 0 : (head - h.heads) % h.kv_heads);
    if (THREAD == 0 && is_query) {
        scales_of(h, a.queries, place)[part].scale = step;
        scales_of(h, a.queries, place)[part].offset = -8 * (int)sum;
    }
    if (THREAD == 0 && !is_query) ((float*)(page + scales_at(h)))[(is_value ? 1 : part) * 64 + slot] = step;
    if (THREAD >= slices * 8) return;

    // A thread has eight dimensions.
    int slice = first + THREAD / 8, eighth = THREAD % 8;
    u32 high[2] = {0, 0}, low[2] = {0, 0};
    FOR(i, 8) {
        float scaled = staged[slice * 64 + eighth * 8 + i] * factor;
        int n = __float2int_rn(scaled);
        if (are_in_keys(h) && !is_query && part == 0 && (n & 15) == 8 && (float)n > scaled) n--;
        if (is_value) ((u8*)(page + (key_slices(h) * KEY_VECTORS + slice * VALUE_VECTORS + i * 32 + eighth * 4 + slot / 2 % 4)))[slot / 8 * 2 + slot % 2] = (u8)n;
        n += is_query ? 0 : 8;
        high[i / 4] |= (u32)(n >> 4 & 255) << (i % 4 * 8);
        low[i / 4] |= (u32)(n & 15) << (i % 4 * 8);
    }
    if (is_value) return;
    u32* to = (u32*)(is_query ? digits_of(h, a.queries, place, slice) : high_of(page, slice, slot));
    FOR(i, 2) to[eighth * 2 + i] = high[i];
    if (is_query) FOR(i, 2) to[16 + eighth * 2 + i] = low[i];
    else ((u32*)low_of(page, slice, slot))[eighth] = low[0] | low[1] << 4;
}

KERNEL(append, 64, RoundArgs) {
    Heads h = a.append.h;
    UNROLL(1) for (int i = THREAD; i < key_slices(h) * 64; i += 64) staged[i] = 0.0f;
    float scale = scale_of_norm(a.append);
    __syncthreads();
    UNROLL(1) for (int pair = THREAD; pair < h.key_width / 2; pair += 64) {
        Pair both = finished_pair(a.append, pair, scale);
        FOR(i, 2) staged[both.at[i] + (both.at[i] < h.value_width ? 0 : value_slices(h) * 64 - h.value_width)] = both.of[i];
    }
    UNROLL(1) for (int part = 0; part < (key_slices(h) > value_slices(h) ? 2 : 1); part++)
        round_part(a, part, part * value_slices(h), part == 0 ? value_slices(h) : key_slices(h) - value_slices(h));
}

struct Query {
    int position, place;  // `place` counts [rows][heads]
    bool is_real;
    float* result;
};

// Beyond its count, a task repeats its last query. The grid of those that ask is [tasks][key-value heads].
FN Query query_of(IntegerArgs a, Task task, int q) {
    int heads = a.h.heads, group = heads / a.h.kv_heads, index = task.first + min(q, task.count - 1);
    int within = index / group * heads + BLOCK_Y * group + index % group;
    float* result = a.results + (i64)(task.first_result + within * task.shares + task.share) * result_floats(a.h);
    Query query = {task.first_position + index / group, task.first_row * heads + within, q < task.count, result};
    return query;
}

FN QueryScale scale_of(IntegerArgs a, Query query, int part) {
    QueryScale it = scales_of(a.h, a.queries, query.place)[part];
    it.scale = it.scale * a.scale / (float)turned_together(part == 0 ? value_slices(a.h) : key_slices(a.h) - value_slices(a.h));
    return it;
}

// Those of its share that any of a task's queries sees.
struct Pages { int first, end; };
FN Pages pages_of(IntegerArgs a, Task task) {
    Pages pages = {first_visible(a, query_of(a, task, 0).position) / 64, query_of(a, task, task.count).position / 64 + 1};
    if (task.shares > 1) {
        pages.first = max(pages.first, task.share * SEGMENT_PAGES);
        pages.end = min(pages.end, (task.share + 1) * SEGMENT_PAGES);
    }
    return pages;
}
FN bool sees(IntegerArgs a, Query query, int position) { return (u32)(query.position - position) < (u32)a.window; }

#include "attend.h"

static const int SHARES_TOGETHER = 8;

// Merges a query's shares in order, and turns the result back. The grid is [rows][heads].
KERNEL(finish, 128, IntegerArgs) {
    Shared row = a.rows[BLOCK_X];
    int width = value_slices(a.h) * 64, first = 0, last = 0;
    if (row.shares > 1) {
        first = first_visible(a, row.position) / (SEGMENT_PAGES * 64);
        last = row.position / (SEGMENT_PAGES * 64);
    }
    float* results = a.results + (i64)(row.first_result + BLOCK_Y * row.shares) * result_floats(a.h);
    Softmax all = softmax_of(LOWEST, 0.0f);
    UNROLL(1) for (int d = THREAD; d < width; d += 128) {
        float sum = 0.0f;
        all = softmax_of(LOWEST, 0.0f);
        // Left to itself, the compiler waits for each share before it reads the next.
        UNROLL(1) for (int share = first; share <= last; share += SHARES_TOGETHER) {
            float terms[SHARES_TOGETHER];
            Softmax softmaxes[SHARES_TOGETHER];
            FOR(i, SHARES_TOGETHER) if (share + i <= last) {
                float* result = results + (share + i) * result_floats(a.h);
                terms[i] = load(result + d);
                softmaxes[i] = softmax_of(load(result + width), load(result + (width + 1)));
            }
            FOR(i, SHARES_TOGETHER) if (share + i <= last) {
                Merged it = merged(all, softmaxes[i]);
                sum = fmaf(terms[i], it.added, sum * it.kept);
                all = it.both;
            }
        }
        staged[d] = sum;
    }
    float sink = ELEMENT_OR(a.sinks, BLOCK_Y, 0.0f, a.rows), kept = 1.0f;
    if (a.sinks != nullptr) {
        Merged it = merged(all, softmax_of(bounded(sink, MOST_ATTENDED) * LOG2_E, 1.0f));
        kept = is_number(sink) ? it.kept : NOT_A_NUMBER;
        all = it.both;
    }
    float share = kept / (all.total * (float)turned_together(value_slices(a.h)));
    turn(0, value_slices(a.h), 128);
    // Hidden positions add zeros of either sign. Adding zero leaves only the positive one.
    UNROLL(1) for (int d = THREAD; d < a.h.value_width; d += 128)
        a.attended[((i64)BLOCK_X * a.h.heads + BLOCK_Y) * a.h.value_width + d] = staged[d] * share + 0.0f;
}
