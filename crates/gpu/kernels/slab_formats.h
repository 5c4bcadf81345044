// Quantised weights as the CPU has them: see layout.rs and codebook.rs in crates/kernels/src/linear. A *slab* has 32 outputs, whose
// words lie side by side, so a thread takes one output and finds its words 32 apart.

// As in `Format::ALL`.
static const int Q8_0 = 3, Q4_0 = 4, Q4_1 = 5, Q4_K = 6, Q6_K = 7, Q5_K = 8, Q5_0 = 9, Q5_1 = 10, Q2_K = 11, Q3_K = 12, IQ4_NL = 13, IQ4_XS = 14,
                 MXFP4 = 15, IQ2_XXS = 16, IQ2_XS = 17, IQ2_S = 18, IQ3_XXS = 19, IQ3_S = 20, IQ1_S = 21, IQ1_M = 22, NVFP4 = 23;

struct SlabArgs {
    LinearArgs linear;
    u32* codebook;
    int format, superblock_words, slab_words;
    u32 shape;  // a byte each for the three below, since Vulkan has no room for more
};

FN int tile_rows_of(SlabArgs a) { return (int)(a.shape & 255); }
// So many halves of groups share a float for a scale.
FN int run_halves_of(SlabArgs a) { return (int)(a.shape >> 8 & 255); }
FN bool has_offsets_in(SlabArgs a) { return a.shape >> 16 != 0; }

// 32 weights of one output. Each is `byte * multiplier * scale + minimum * offset`, and the arrays are for the group's two halves.
struct Group {
    u32 bytes[2][4];  // signed
    int multipliers[2], minimums[2];
    float scales[2], offset;
};

// One output's words of a superblock, which has so many groups.
struct Superblock { u32* words; int groups; };

FN u32 word_at(u32* words, u32 index) { return load(words + index * 32); }
// One that is not finite becomes a NaN, and so does its output, as on a CPU.
FN float half_in(u32 bits) {
    float value = widen((u16)bits);
    return is_number(value) ? value : NOT_A_NUMBER;
}
// Four bytes, each less `zero`.
FN u32 less(u32 bytes, u32 zero) { return (bytes + (128 - zero) * 0x01010101u) ^ 0x80808080u; }

// Two fields 16 bits apart, of a `Packing` of so many `pairs`.
FN u32 pair_of(u32* words, u32 pairs, u32 bits, u32 pair) {
    u32 low = bits >= 8 ? 8 : bits >= 4 ? 4 : 2, high = bits - low, low_words = pairs * low / 16, high_words = max(pairs * high / 16, 1u);
    u32 fields = word_at(words, pair % low_words) >> (pair / low_words * low) & ((1u << low) - 1) * 0x10001u;
    if (high > 0) fields |= (word_at(words, low_words + pair % high_words) >> (pair / high_words * high) & ((1u << high) - 1) * 0x10001u) << low;
    return fields;
}

FN Group plain_group(float scale) {
    Group it;
    FOR(side, 2) {
        FOR(quarter, 4) it.bytes[side][quarter] = 0;
        it.multipliers[side] = 1;
        it.minimums[side] = 0;
        it.scales[side] = scale;
    }
    it.offset = 0.0f;
    return it;
}

static const u32 BY_LEVELS = 255;

// `codes` follow a superblock's scales. Each stands for itself less `zero`, or for one of the argument's levels.
FN Group with_codes(SlabArgs a, Group it, u32* codes, u32 group, u32 bits, u32 zero) {
    u32* own = codes + group * bits * 32;
    FOR(quarter, 4) {
        u32 two[2];
        FOR(i, 2) two[i] = pair_of(own, 16, bits, 4 * quarter + 2 * i) | pair_of(own, 16, bits, 4 * quarter + 2 * i + 1) << 8;
        FOR(side, 2) {
            u32 four = __byte_perm(two[0], two[1], side == 0 ? 0x5410 : 0x7632);
            it.bytes[side][quarter] = zero == BY_LEVELS ? four_levels(a.linear.levels, four) : zero == 0 ? four : less(four, zero);
        }
    }
    return it;
}

// A half float for the superblock, and an integer for each of its `parts`.
FN Group nested(SlabArgs a, Superblock s, u32 group, u32 bits, u32 zero, u32 parts, u32 scale_bits, int scale_zero, bool has_offsets) {
    u32 halves = word_at(s.words, 0), pairs = has_offsets ? parts : parts / 2;
    Group it = plain_group(half_in(halves));
    FOR(kind, 2) if (kind == 0 || has_offsets) {
        u32 fields = pair_of(s.words + 32, pairs, scale_bits, kind * parts / 2 + group * parts / 16);
        FOR(side, 2) {
            int field = (int)(fields >> (parts == 16 ? side * 16 : group % 2 * 16) & 0xffff) - scale_zero;
            if (kind == 0) it.multipliers[side] = field;
            else it.minimums[side] = field;
        }
    }
    if (has_offsets) it.offset = -half_in(halves >> 16);
    return with_codes(a, it, s.words + (1 + pairs * scale_bits / 16) * 32, group, bits, zero);
}

FN Group with_halves(SlabArgs a, Superblock s, u32 group, u32 bits, u32 zero) {
    Group it = plain_group(half_in(word_at(s.words, group / 2) >> (group % 2 * 16)));
    return with_codes(a, it, s.words + (s.groups + 1) / 2 * 32, group, bits, zero);
}

FN Group with_offsets(SlabArgs a, Superblock s, u32 group, u32 bits) {
    u32 halves = word_at(s.words, group);
    Group it = plain_group(half_in(halves));
    it.offset = half_in(halves >> 16);
    FOR(side, 2) it.minimums[side] = 1;
    return with_codes(a, it, s.words + s.groups * 32, group, bits, 0);
}

FN Group with_exponents(SlabArgs a, Superblock s, u32 group) {
    int exponent = (int)(word_at(s.words, group / 4) >> (group % 4 * 8) & 255);
    Group it = plain_group(exponent == 255 ? NOT_A_NUMBER : __uint_as_float((u32)max((exponent - 1) * (1 << 23), (exponent + 1) << 21)));
    return with_codes(a, it, s.words + (s.groups + 3) / 4 * 32, group, 4, BY_LEVELS);
}

FN Group with_small_floats(SlabArgs a, Superblock s, u32 group) {
    Group it = plain_group(0.0f);
    u32 two = word_at(s.words, group / 2) >> (group % 2 * 16);
    FOR(side, 2) it.scales[side] = widen((u16)((two >> (side * 8) & 255) << 7)) * 128.0f;
    return with_codes(a, it, s.words + (s.groups + 1) / 2 * 32, group, 4, BY_LEVELS);
}

// No field lies across two words.
FN u32 bits_at(u32* words, u32 at, u32 count) { return word_at(words, at / 32) >> (at % 32) & 0xffffffffu >> (32 - count); }

// 32 signs from four fields of seven, `step` bits apart. Each eighth makes the number of minuses even.
FN u32 even_signs(u32* words, u32 at, u32 step) {
    u32 signs = 0;
    FOR(field, 4) signs |= bits_at(words, at + field * step, 7) << (8 * field);
    u32 parities = signs;
    FOR(i, 3) parities ^= parities >> (4 >> i);
    return signs | (parities & 0x01010101u) << 7;
}

FN Group from_iq1(SlabArgs a, Superblock s, u32 group, bool is_small) {
    u32* words = s.words + (is_small ? 32 : 0);
    u32 half = word_at(s.words, 0) >> 16;
    if (!is_small) half = bits_at(words, 396, 4) | bits_at(words, 412, 4) << 4 | bits_at(words, 428, 4) << 8 | bits_at(words, 444, 4) << 12;
    Group it = plain_group(half_in(half) * 0.125f);
    u32 flags = bits_at(words, 256 + 16 * group, 16), places = word_at(words, group);
    FOR(entry, 4) {
        u32 codes = load(a.codebook + 2560 + ((places >> (8 * entry) & 255) | (flags >> (entry * (is_small ? 3 : 4)) & 7) << 8));
        u32 lowered = flags >> (is_small ? 15 : entry * 4 + 3) & 1;
        FOR(i, 2) it.bytes[entry / 2][entry % 2 * 2 + i] = less((codes >> (4 * i) & 0x03030303u) * 8, 7 + 2 * lowered);
    }
    FOR(side, 2) it.multipliers[side] = 2 * (int)(is_small ? flags >> 12 & 7 : bits_at(words, 384 + group / 2 * 16 + group % 2 * 6 + side * 3, 3)) + 1;
    return it;
}

FN Group from_codebook(SlabArgs a, Superblock s, u32 group, int format) {
    u32* words = s.words + 32;
    bool is_iq3 = format == IQ3_XXS || format == IQ3_S;
    Group it = plain_group(half_in(word_at(s.words, 0) >> 16) * (format == IQ3_S ? 1.0f : is_iq3 ? 0.25f : 0.125f));
    u32 signs = 0, scale_at = 832 + 4 * group, scale_step = 0, places[2];
    FOR(i, 2) places[i] = word_at(words, format == IQ2_S ? group : 2 * group + i);
    if (format == IQ2_XXS) { signs = even_signs(words, 64 * group + 32, 7); scale_at = 64 * group + 60; }
    if (format == IQ2_XS) { signs = even_signs(words, 64 * group + 9, 16); scale_at = 512 + 8 * group; scale_step = 4; }
    if (format == IQ2_S) { signs = word_at(words, 8 + group); scale_at = 576 + 8 * group; scale_step = 4; }
    if (format == IQ3_XXS) { signs = even_signs(words, 512 + 32 * group, 7); scale_at = 540 + 32 * group; }
    if (format == IQ3_S) signs = word_at(words, 18 + group);
    u32 high = format == IQ2_S || format == IQ3_S ? bits_at(words, 512 + 8 * group, 8) : 0;
    FOR(quad, 8) {
        int entry = is_iq3 ? quad : quad / 2;
        u32 place = places[entry / 4] >> (entry % 4 * 8) & 255;
        if (format == IQ2_XS) place = (places[entry / 2 % 2] >> (entry % 2 * 16) & 511) + 256;
        if (format == IQ2_S) place = (place | (high >> (2 * entry) & 3) << 8) + 768;
        if (is_iq3) place = (place | (high >> entry & 1) << 8) + (format == IQ3_S ? 2048 : 1792);
        u32 magnitudes = load(a.codebook + place), codes = magnitudes >> (quad % 2 * 4) & 0x03030303u;
        // IQ2's are 8, 25 and 43. None is zero, so no negation carries.
        if (!is_iq3) magnitudes = 0x08080808u + 17 * codes + (codes >> 1 & 0x01010101u);
        u32 minus = (signs >> (4 * quad) & 15) * 0x00204081u & 0x01010101u;
        it.bytes[quad / 4][quad % 4] = (magnitudes ^ minus * 255) + minus;
    }
    FOR(side, 2) it.multipliers[side] = 2 * (int)bits_at(words, scale_at + side * scale_step, 4) + 1;
    return it;
}

FN Group group_of(SlabArgs a, Superblock s, u32 group) {
    switch (a.format) {
    case Q8_0: return with_halves(a, s, group, 8, 128);
    case Q5_0: return with_halves(a, s, group, 5, 16);
    case Q4_0: case IQ4_NL: return with_halves(a, s, group, 4, BY_LEVELS);
    case Q4_1: return with_offsets(a, s, group, 4);
    case Q5_1: return with_offsets(a, s, group, 5);
    case MXFP4: return with_exponents(a, s, group);
    case NVFP4: return with_small_floats(a, s, group);
    case Q2_K: return nested(a, s, group, 2, 0, 16, 4, 0, true);
    case Q3_K: return nested(a, s, group, 3, 4, 16, 6, 32, false);
    case Q4_K: return nested(a, s, group, 4, 0, 8, 6, 0, true);
    case Q5_K: return nested(a, s, group, 5, 0, 8, 6, 0, true);
    case Q6_K: return nested(a, s, group, 6, 32, 16, 8, 128, false);
    case IQ4_XS: return nested(a, s, group, 4, BY_LEVELS, 8, 8, 32, false);
    case IQ1_S: return from_iq1(a, s, group, true);
    case IQ1_M: return from_iq1(a, s, group, false);
    case IQ2_XXS: return from_codebook(a, s, group, IQ2_XXS);
    case IQ2_XS: return from_codebook(a, s, group, IQ2_XS);
    case IQ2_S: return from_codebook(a, s, group, IQ2_S);
    case IQ3_XXS: return from_codebook(a, s, group, IQ3_XXS);
    default: return from_codebook(a, s, group, IQ3_S);
    }
}
