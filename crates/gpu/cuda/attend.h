// The two products of kernels/integers.cu, on tensor cores. A warp has 16 queries, and lane 4g + q has queries g and g + 8. Of a page's
// scores it has positions 8t + 2q and 8t + 2q + 1, and of a slice's sums the dimensions from 16q on.
#include "tensor_cores.h"

#define LANE (THREAD % 32)
#define QUARTER (THREAD % 4)

// One slice of a warp's queries, as [half of the slice][operand].
struct Digits { u32 high[2][4], low[2][4]; };

FN Digits operands_of(const IntegerArgs& a, const Query* queries, int slice) {
    Digits digits;
    FOR(r, 2) {
        const uint4* from = digits_of(a.h, a.queries, queries[r].place, slice) + QUARTER;
        uint4 high = load(from), low = load(from + 4);
        FOR(i, 4) digits.high[i / 2][i % 2 * 2 + r] = word(high, i), digits.low[i / 2][i % 2 * 2 + r] = word(low, i);
    }
    return digits;
}

// Adds the products with some slices of eight keys to `dots`. That may wrap on its way.
template <int SLICES> FN void add_key_products(int* dots, const Digits* digits, const uint4* high, const uint2* low) {
    int upper[4] = {};
    auto times_high = [&](int s, int c, const u32* queries) { mma32_ss(upper, queries, word(high[s], 2 * c), word(high[s], 2 * c + 1)); };
    auto times_low = [&](int* to, int s, int c, const u32* queries) {
        u32 both = c == 0 ? low[s].x : low[s].y;
        mma32_ss(to, queries, both & 0x0f0f0f0f, both >> 4 & 0x0f0f0f0f);
    };
    FOR(s, SLICES) FOR(c, 2) times_high(s, c, digits[s].high[c]), times_low(dots, s, c, digits[s].low[c]);
    FOR(i, 4) upper[i] *= 16;
    FOR(s, SLICES) FOR(c, 2) times_high(s, c, digits[s].low[c]), times_low(upper, s, c, digits[s].high[c]);
    FOR(i, 4) dots[i] = (u32)upper[i] * 16 + dots[i];
}

// One page's softmax, for a lane's two queries.
struct Weights {
    u32 digits[2][2][4];  // [low, high][half of the page][operand]
    Softmax softmaxes[2];
    float steps[2];
};

FN float most_of_four(float x) {
    FOR(i, 2) x = fmaxf(x, exchange(x, 1 << i));
    return x;
}

template <bool HIDES> FN Weights weigh(const IntegerArgs& a, const Query* queries, int page, float (*s)[4], const float2* value_scales) {
    Weights weights;
    FOR(r, 2) {
        auto is_seen = [&](int t, int i) { return !HIDES || sees(a, queries[r], page * 64 + t * 8 + QUARTER * 2 + i); };
        float peak = LOWEST, top = LEAST_PEAK, totals[2][2];
        FOR(t, 8) FOR(i, 2) if (is_seen(t, i)) peak = fmaxf(peak, s[t][2 * r + i]);
        peak = most_of_four(peak);
        FOR(t, 8) FOR(i, 2) {
            float weight = is_seen(t, i) ? rough_power(s[t][2 * r + i] - peak) : 0.0f;
            float2 scales = value_scales[t * 4 + QUARTER];
            totals[t % 2][i] = t < 2 ? weight : totals[t % 2][i] + weight;
            top = fmaxf(top, s[t][2 * r + i] = weight * (i == 0 ? scales.x : scales.y));
        }
        // The order of `sum_lanes`, whose lane is the position's last four bits.
        FOR(i, 2) totals[0][i] = totals[0][i] + totals[1][i], totals[0][i] = totals[0][i] + exchange(totals[0][i], 2);
        float total = totals[0][0] + totals[0][1];
        weights.softmaxes[r] = softmax_of(peak, total + exchange(total, 1));
        top = most_of_four(top);
        weights.steps[r] = step_of(a, top);
        float factor = MOST_WEIGHT / top;
        FOR(w, 4) {
            auto bits = [&](int h, int i) { return __float_as_uint(fmaf(s[2 * w + h][2 * r + i], factor, ROUNDER)); };
            u32 pairs[2];
            FOR(h, 2) pairs[h] = __byte_perm(bits(h, 0), bits(h, 1), 0x5140);
            FOR(digit, 2) weights.digits[digit][w / 2][w % 2 * 2 + r] = __byte_perm(pairs[0], pairs[1], digit == 0 ? 0x5410 : 0x7632);
        }
    }
    return weights;
}

// What a lane's two queries have summed up in some slices.
template <int SLICES> struct Sums {
    float of[SLICES * 8][4] = {};
    Softmax segment[2] = {{LOWEST, 0.0f}, {LOWEST, 0.0f}}, earlier[2] = {{LOWEST, 0.0f}, {LOWEST, 0.0f}};
    bool has_stored = false;

    // `values` gives the operands of each eighth of a slice.
    template <class Values> __device__ __forceinline__ void add_page(const Weights& weights, Values values) {
        Merged it[2];
        FOR(r, 2) {
            it[r] = merged(segment[r], weights.softmaxes[r]);
            segment[r] = it[r].both, it[r].added = weights.steps[r] * it[r].added;
        }
        FOR(t, SLICES * 8) {
            uint4 v = values(t);
            int dots[4] = {};
            FOR(c, 2) mma32_us(dots, weights.digits[1][c], word(v, 2 * c), word(v, 2 * c + 1));
            FOR(i, 4) dots[i] *= 256;
            FOR(c, 2) mma32_us(dots, weights.digits[0][c], word(v, 2 * c), word(v, 2 * c + 1));
            FOR(i, 4) of[t][i] = fmaf((float)dots[i], it[i / 2].added, of[t][i] * it[i / 2].kept);
        }
    }

    // Registers hold only one segment's sums. Those of the earlier ones wait in the results.
    __device__ __forceinline__ void end_segment(const IntegerArgs& a, const Query* queries, int first_slice) {
        FOR(r, 2) {
            Merged it = merged(earlier[r], segment[r]);
            earlier[r] = it.both, segment[r] = softmax_of(LOWEST, 0.0f);
            float4* to = (float4*)queries[r].result + first_slice * 16 + QUARTER * 4;
            if (queries[r].is_real) {
                float4 old[SLICES * 4] = {};
                if (has_stored) FOR(v, SLICES * 4) old[v] = to[v / 4 * 16 + v % 4];
                FOR(v, SLICES * 4) {
                    auto sum = [&](int n, float old) { return fmaf(of[v / 4 * 8 + v % 2 * 4 + n][2 * r + v / 2 % 2], it.added, old * it.kept); };
                    to[v / 4 * 16 + v % 4] = make_float4(sum(0, old[v].x), sum(1, old[v].y), sum(2, old[v].z), sum(3, old[v].w));
                }
                if (first_slice == 0 && QUARTER == 0) ((Softmax*)queries[r].result)[value_slices(a.h) * 32] = it.both;
            }
        }
        FOR(t, SLICES * 8) FOR(i, 4) of[t][i] = 0.0f;
        has_stored = true;
    }
};

// For heads of one or two slices. Each warp has other queries, and all share a page in shared memory while the next is fetched.
template <int SLICES, int WARPS> FN void narrow_heads(const IntegerArgs& a) {
    const int THREADS = 32 * WARPS, VALUES_AT = SLICES * KEY_VECTORS, SCALES_AT = VALUES_AT + SLICES * VALUE_VECTORS, VECTORS = SCALES_AT + SCALE_VECTORS;
    __shared__ uint4 stages[2][VECTORS];
    Task task = a.tasks[BLOCK_X];
    Pages pages = pages_of(a, task);
    if (pages.first >= pages.end) return;
    auto address_of = [&](int page) { return load(a.h.pages + task.table + min(page, pages.end - 1)); };
    auto fetch = [&](int page, i64 address) {
        const uint4* from = (const uint4*)address + BLOCK_Y * VECTORS + THREAD;
        FOR(i, (VECTORS + THREADS - 1) / THREADS) if (i * THREADS + THREAD < VECTORS) start_copy(&stages[page % 2][i * THREADS + THREAD], from + i * THREADS);
    };
    i64 next = address_of(pages.first + 1);
    fetch(pages.first, address_of(pages.first));

    int first = THREAD / 32 * 16;
    Query queries[2] = {query_of(a, task, first + LANE / 4), query_of(a, task, first + LANE / 4 + 8)};
    QueryScale scales[2] = {scale_of(a, queries[0], 0), scale_of(a, queries[1], 0)};
    // All the warp's queries see the positions between these.
    int common_start = first_visible(a, query_of(a, task, first + 15).position), common_end = query_of(a, task, first).position + 1;
    Digits digits[SLICES];
    FOR(s, SLICES) digits[s] = operands_of(a, queries, s);
    Sums<SLICES> sums;
    UNROLL(1) for (int page = pages.first; page < pages.end; page++) {
        await_copies();
        __syncthreads();
        if (page + 1 < pages.end) fetch(page + 1, next);
        next = address_of(page + 2);
        if (first >= task.count) continue;
        uint4* stage = stages[page % 2];
        const float2* of_keys = (const float2*)(stage + SCALES_AT);
        float scores[8][4];
        FOR(t, 8) {
            uint4 high[SLICES];
            uint2 low[SLICES];
            FOR(s, SLICES) high[s] = high_of(stage, s, t * 8)[LANE], low[s] = ((uint2*)low_of(stage, s, t * 8))[LANE];
            int dots[4] = {scales[0].offset, scales[0].offset, scales[1].offset, scales[1].offset};
            add_key_products<SLICES>(dots, digits, high, low);
            float2 two = of_keys[t * 4 + QUARTER];
            FOR(i, 4) scores[t][i] = (float)dots[i] * (i % 2 == 0 ? two.x : two.y) * scales[i / 2].scale;
        }
        bool hides = page * 64 < common_start || page * 64 + 64 > common_end;
        Weights weights = hides ? weigh<true>(a, queries, page, scores, of_keys + 32) : weigh<false>(a, queries, page, scores, of_keys + 32);
        sums.add_page(weights, [&](int t) { return stage[VALUES_AT + t * 32 + LANE]; });
        if (page % SEGMENT_PAGES == SEGMENT_PAGES - 1 || page == pages.end - 1) sums.end_segment(a, queries, 0);
    }
}
// By their slices, and the queries of a task.
KERNEL(attend_1_32, 64, IntegerArgs) { narrow_heads<1, 2>(a); }
KERNEL(attend_2_32, 64, IntegerArgs) { narrow_heads<2, 2>(a); }
CROWDED_KERNEL(attend_1_64, 128, 3, IntegerArgs) { narrow_heads<1, 4>(a); }
CROWDED_KERNEL(attend_2_64, 128, 2, IntegerArgs) { narrow_heads<2, 4>(a); }

// One slice of values, from the high digits of keys. Those have four dimensions in a word, where tensor cores want four positions.
FN void values_of_keys(uint4* keys, int slice, uint4* values) {
    u32 words[8][4];
    FOR(w, 4) {
        uint2 rows[4];
        FOR(i, 4) rows[i] = load((const uint2*)high_of(keys, slice, w * 16 + i / 2 * 8 + QUARTER * 2 + i % 2) + LANE / 4);
        FOR(side, 2) FOR(upper, 2) {
            auto pair = [&](uint2 x, uint2 y) { return __byte_perm(side == 0 ? x.x : x.y, side == 0 ? y.x : y.y, upper == 0 ? 0x5140 : 0x7362); };
            FOR(n, 2) words[side * 4 + upper * 2 + n][w] = __byte_perm(pair(rows[0], rows[1]), pair(rows[2], rows[3]), n == 0 ? 0x5410 : 0x7632);
        }
    }
    FOR(n, 8) values[n] = make_uint4(words[n][0], words[n][1], words[n][2], words[n][3]);
}

// For any heads, latents too, whose queries and sums no warp's registers would hold. All warps have the same 16 queries. Each first
// weighs one page of a segment, and then sums up one slice of all its pages.
CROWDED_KERNEL(attend_16, 32 * SEGMENT_PAGES, 2, IntegerArgs) {
    __shared__ uint4 digits[SEGMENT_PAGES][4][32];
    __shared__ float4 others[SEGMENT_PAGES][16];
    Task task = a.tasks[BLOCK_X];
    Pages pages = pages_of(a, task);
    int warp = THREAD / 32;
    Query queries[2] = {query_of(a, task, LANE / 4), query_of(a, task, LANE / 4 + 8)};
    Softmax earlier[2] = {{LOWEST, 0.0f}, {LOWEST, 0.0f}};
    UNROLL(1) for (int first = pages.first; first < pages.end; first += SEGMENT_PAGES - first % SEGMENT_PAGES) {
        int count = min(pages.end - first, SEGMENT_PAGES - first % SEGMENT_PAGES);
        if (warp < count) {
            uint4* page = page_of(a.h, task.table + first + warp, BLOCK_Y);
            const float2* of_keys = (const float2*)(page + scales_at(a.h));
            float scores[8][4];
            FOR(part, 2) {
                int start = part * value_slices(a.h), end = part == 0 ? value_slices(a.h) : key_slices(a.h), dots[8][4];
                if (part == 1 && start == end) break;
                QueryScale scales[2] = {scale_of(a, queries[0], part), scale_of(a, queries[1], part)};
                FOR(t, 8) FOR(i, 4) dots[t][i] = scales[i / 2].offset;
                UNROLL(1) for (int slice = start; slice < end; slice++) {
                    Digits of_slice = operands_of(a, queries, slice);
                    FOR(t, 8) {
                        uint4 high = load(high_of(page, slice, t * 8) + LANE);
                        uint2 low = load((const uint2*)low_of(page, slice, t * 8) + LANE);
                        add_key_products<1>(dots[t], &of_slice, &high, &low);
                    }
                }
                FOR(t, 8) FOR(i, 4) {
                    float2 two = load(of_keys + part * 32 + t * 4 + QUARTER);
                    scores[t][i] = fmaf((float)dots[t][i] * (i % 2 == 0 ? two.x : two.y), scales[i / 2].scale, part == 0 ? 0.0f : scores[t][i]);
                }
            }
            Weights weights = weigh<true>(a, queries, first + warp, scores, of_keys + (are_in_keys(a.h) ? 0 : 32));
            FOR(i, 4) {
                const u32* four = weights.digits[i / 2][i % 2];
                digits[warp][i][LANE] = make_uint4(four[0], four[1], four[2], four[3]);
            }
            if (QUARTER == 0) FOR(r, 2) others[warp][LANE / 4 + 8 * r] = make_float4(weights.softmaxes[r].peak, weights.softmaxes[r].total, weights.steps[r], 0.0f);
        }
        __syncthreads();
        if (warp < value_slices(a.h)) {
            Sums<1> sums;
            FOR(r, 2) sums.earlier[r] = earlier[r];
            sums.has_stored = first > pages.first;
            UNROLL(1) for (int p = 0; p < count; p++) {
                uint4 *page = page_of(a.h, task.table + first + p, BLOCK_Y), values[8];
                if (are_in_keys(a.h)) values_of_keys(page, warp, values);
                else FOR(t, 8) values[t] = load(page + key_slices(a.h) * KEY_VECTORS + warp * VALUE_VECTORS + t * 32 + LANE);
                Weights weights;
                FOR(i, 4) FOR(j, 4) weights.digits[i / 2][i % 2][j] = word(digits[p][i][LANE], j);
                FOR(r, 2) {
                    float4 three = others[p][LANE / 4 + 8 * r];
                    weights.softmaxes[r] = softmax_of(three.x, three.y), weights.steps[r] = three.z;
                }
                sums.add_page(weights, [&](int t) { return values[t]; });
            }
            sums.end_segment(a, queries, warp);
            FOR(r, 2) earlier[r] = sums.earlier[r];
        }
        __syncthreads();
    }
}
