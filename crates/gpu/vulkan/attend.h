// The two products of kernels/integers.cu, by dot products of four bytes. Sixteen threads have one query. Thread l of them has
// a page's positions l, l + 16 and so on, and then each slice's dimensions from 4l on.

// The product of a query with some slices of one key.
int key_product(IntegerArgs a, Query query, uint4* page, int slot, int start, int end) {
    int upper = 0, middle = 0, lower = 0;
    UNROLL(1) for (int slice = start; slice < end; slice++) FOR(quarter, 4) {
        uint4* digits = digits_of(a.h, a.queries, query.place, slice) + quarter;
        uint4 high = load(digits), low = load(digits + 4), keys = load(high_of(page, slice, slot) + quarter);
        uint4 nibbles = load(low_of(page, slice, slot) + quarter / 2);
        nibbles = (quarter % 2 == 0 ? nibbles.xxyy : nibbles.zzww) >> uint4(0, 4, 0, 4) & 0x0f0f0f0f;
        [ForceUnroll] for (int i = 0; i < 4; i++) {
            upper = dot4add_i8packed(high[i], keys[i], upper);
            middle = dot4add_i8packed(low[i], keys[i], dot4add_i8packed(high[i], nibbles[i], middle));
            lower = dot4add_i8packed(low[i], nibbles[i], lower);
        }
    }
    return (upper * 16 + middle) * 16 + lower;
}

groupshared int rounded_weights[QUERIES][64];

int4 signed_bytes(uint four) { return int4(four << uint4(24, 16, 8, 0)) >> 24; }

// The products of the thread's query's weights with its four dimensions of one slice of values.
int4 value_products(IntegerArgs a, uint4* page, int slice) {
    int q = THREAD / 16, lane = THREAD % 16;
    int4 dots = 0;
    if (are_in_keys(a.h)) {
        UNROLL(1) for (int slot = 0; slot < 64; slot++) dots += signed_bytes(((uint*)high_of(page, slice, slot))[lane]) * rounded_weights[q][slot];
        return dots;
    }
    uint4* values = page + (key_slices(a.h) * KEY_VECTORS + slice * VALUE_VECTORS + lane % 2 * 128 + lane / 2 * 4);
    UNROLL(1) for (int quarter = 0; quarter < 4; quarter++) [ForceUnroll] for (int d = 0; d < 4; d++) {
        uint4 bytes = load(values + (d * 32 + quarter));
        [ForceUnroll] for (int w = 0; w < 4; w++) {
            int4 four = signed_bytes(bytes[w]);
            [ForceUnroll] for (int i = 0; i < 4; i++) dots[d] += four[i] * rounded_weights[q][w * 16 + i / 2 * 8 + quarter * 2 + i % 2];
        }
    }
    return dots;
}

float most_of_lanes(float x) {
    FOR(i, 4) x = fmaxf(x, exchange(x, 1 << i));
    return x;
}

KERNEL(attend_4, 64, IntegerArgs) {
    __shared__ float sums[(MOST_SLICES - 1) * 4][64];
    Task task = a.tasks[BLOCK_X];
    Pages pages = pages_of(a, task);
    Query query = query_of(a, task, THREAD / 16);
    int lane = THREAD % 16, count = value_slices(a.h) * 4;
    Softmax segment = softmax_of(LOWEST, 0.0f), earlier = segment;
    UNROLL(1) for (int i = 0; i < count; i++) sums[i][THREAD] = 0.0f;
    UNROLL(1) for (int index = pages.first; index < pages.end; index++) {
        uint4* page = page_of(a.h, task.table + index, BLOCK_Y);
        float* scales = (float*)(page + scales_at(a.h)) + lane;
        float four[4], peak = LOWEST, total = 0.0f, top = LEAST_PEAK;
        UNROLL(1) for (int v = 0; v < 4; v++) {
            four[v] = 0.0f;
            UNROLL(1) for (int part = 0; part < (key_slices(a.h) > value_slices(a.h) ? 2 : 1); part++) {
                QueryScale of_query = scale_of(a, query, part);
                int dot = key_product(a, query, page, v * 16 + lane, part * value_slices(a.h), part == 0 ? value_slices(a.h) : key_slices(a.h));
                four[v] = fmaf((float)(dot + of_query.offset) * scales[part * 64 + v * 16], of_query.scale, four[v]);
            }
            if (sees(a, query, index * 64 + v * 16 + lane)) peak = fmaxf(peak, four[v]);
        }
        peak = most_of_lanes(peak);
        UNROLL(1) for (int v = 0; v < 4; v++) {
            float weight = sees(a, query, index * 64 + v * 16 + lane) ? rough_power(four[v] - peak) : __uint_as_float(0u);
            total = total + weight;
            four[v] = weight * scales[(are_in_keys(a.h) ? 0 : 64) + v * 16];
            top = fmaxf(top, four[v]);
        }
        Merged it = merged(segment, softmax_of(peak, sum_lanes(total)));
        segment = it.both;
        top = most_of_lanes(top);
        float factor = MOST_WEIGHT / top, added = step_of(a, top) * it.added;
        GroupMemoryBarrierWithGroupSync();
        UNROLL(1) for (int v = 0; v < 4; v++) rounded_weights[THREAD / 16][v * 16 + lane] = int(__float_as_uint(fmaf(four[v], factor, ROUNDER)) & 0xffff);
        GroupMemoryBarrierWithGroupSync();
        UNROLL(1) for (int slice = 0; slice < value_slices(a.h); slice++) {
            int4 dots = value_products(a, page, slice);
            UNROLL(1) for (int d = 0; d < 4; d++) sums[slice * 4 + d][THREAD] = fmaf((float)dots[d], added, sums[slice * 4 + d][THREAD] * it.kept);
        }
        if (index % SEGMENT_PAGES != SEGMENT_PAGES - 1 && index != pages.end - 1) continue;

        it = merged(earlier, segment);
        earlier = it.both;
        segment = softmax_of(LOWEST, 0.0f);
        UNROLL(1) for (int i = 0; i < count; i++) {
            float* sum = query.result + (i / 4 * 64 + lane * 4 + i % 4);
            float old = index / SEGMENT_PAGES > pages.first / SEGMENT_PAGES ? *sum : __uint_as_float(0u);
            if (query.is_real) *sum = fmaf(sums[i][THREAD], it.added, old * it.kept);
            sums[i][THREAD] = 0.0f;
        }
        if (query.is_real && lane < 2) query.result[count * 16 + lane] = lane == 0 ? earlier.peak : earlier.total;
    }
}
