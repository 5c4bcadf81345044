// What a projected head still lacks before it is cached or attends: its norm and RoPE. A block of 64 threads has one head, and the
// grid is [rows][all heads].
#include "pages.h"

#define MOST_ATTENDED 1099511627776.0f

FN float bounded(float x, float most) { return x != x ? __uint_as_float(0u) : fminf(fmaxf(x, -most), most); }

struct AppendArgs {
    Heads h;
    float* residual;
    Row* rows;
    float2* turns;      // [rows][pairs]: RoPE's sines and cosines, from the host's `libm`
    float* query_norm;  // these three are for each head, or null
    float* key_norm;
    float* key_bias;
    float* rotary;  // if set, [rows][heads][rotary_stride] has the queries from `first_turned` on
    int width, rotary_stride, first_turned, pairs, pairs_are_halves;
    float epsilon;
};

FN float* norm_of(AppendArgs a) { return BLOCK_Y < a.h.heads ? a.query_norm : a.key_norm; }
FN bool is_normed(AppendArgs a) { return BLOCK_Y < a.h.heads + a.h.kv_heads && norm_of(a) != nullptr; }

FN float scale_of_norm(AppendArgs a) {
    float* x = projected_of(a.h, BLOCK_X, BLOCK_Y);
    float scale = 0.0f;
    if (is_normed(a)) {
        for (int i = THREAD % 16; i < a.h.key_width; i += 16) scale = fmaf(x[i], x[i], scale);
        scale = norm_scale(sum_lanes(scale), a.h.key_width, a.epsilon);
        __syncthreads();
    }
    return scale;
}

struct Pair { int at[2]; float of[2]; };

// The pairs that turn come first, and then the other dimensions, two by two.
FN Pair finished_pair(AppendArgs a, int pair, float scale) {
    int head = BLOCK_Y;
    bool is_query = head < a.h.heads, is_value = head >= a.h.heads + a.h.kv_heads, turns = pair < a.pairs;
    float* x = projected_of(a.h, BLOCK_X, head);
    Pair both;
    float given[2];
    FOR(i, 2) {
        int other = 2 * (pair - a.pairs) + i;
        int at = turns ? a.first_turned + (a.pairs_are_halves != 0 ? pair + i * a.pairs : 2 * pair + i)
                       : other + (other < a.first_turned ? 0 : 2 * a.pairs);
        bool is_apart = is_query && a.rotary != nullptr && at >= a.first_turned;
        given[i] = is_apart ? a.rotary[((i64)BLOCK_X * a.h.heads + head) * a.rotary_stride + (at - a.first_turned)] : x[at];
        if (is_normed(a)) given[i] = given[i] * scale * norm_of(a)[at];
        if (!is_query && a.key_bias != nullptr) given[i] = given[i] + a.key_bias[at];
        both.at[i] = at;
    }
    float2 turn = a.turns[BLOCK_X * a.pairs + max(min(pair, a.pairs - 1), 0)];
    FOR(i, 2) {
        float y = is_value || !turns ? given[i] : i == 1 ? given[1] * turn.y + given[0] * turn.x : given[0] * turn.y - given[1] * turn.x;
        both.of[i] = bounded(y, is_query ? MOST_ATTENDED : 65504.0f);
        // What had to be clamped makes the row's result wrong, and it must show that.
        if (both.of[i] != y) a.residual[(i64)BLOCK_X * a.width] = NOT_A_NUMBER;
    }
    return both;
}
