// Products of bytes on tensor cores, whose sums are exact. Lane 4g + q of a warp has the results in rows g and g + 8, and columns 2q and 2q + 1.

// d += a[16][32] b[32][8], or the same with a depth of 16. `u` is unsigned bytes and `s` signed.
#define MMA32(name, types) FN void name(int* d, const u32* a, u32 b0, u32 b1) { \
    asm volatile("mma.sync.aligned.m16n8k32.row.col.s32." types ".s32 {%0,%1,%2,%3}, {%4,%5,%6,%7}, {%8,%9}, {%0,%1,%2,%3};" \
        : "+r"(d[0]), "+r"(d[1]), "+r"(d[2]), "+r"(d[3]) : "r"(a[0]), "r"(a[1]), "r"(a[2]), "r"(a[3]), "r"(b0), "r"(b1)); }
#define MMA16(name, types) FN void name(int* d, u32 a0, u32 a1, u32 b) { \
    asm volatile("mma.sync.aligned.m16n8k16.row.col.s32." types ".s32 {%0,%1,%2,%3}, {%4,%5}, {%6}, {%0,%1,%2,%3};" \
        : "+r"(d[0]), "+r"(d[1]), "+r"(d[2]), "+r"(d[3]) : "r"(a0), "r"(a1), "r"(b)); }
MMA32(mma32_us, "u8.s8")
MMA32(mma32_ss, "s8.s8")
MMA16(mma16_ss, "s8.s8")
MMA16(mma16_su, "s8.u8")
