// Every operation of exact.h on given operands, for src/vulkan/probe.rs to compare with the CPU's.
#include "common.h"

struct ProbeArgs { uint4* operands; float* results; };

KERNEL(probe, 64, ProbeArgs) {
    int index = BLOCK_X * 64 + THREAD;
    uint4 given = a.operands[index];
    float x = __uint_as_float(given.x), y = __uint_as_float(given.y), z = __uint_as_float(given.z);
    float* results = a.results + index * 10;
    results[0] = x + z;
    results[1] = x * y;
    results[2] = y * z + x;
    results[3] = fmaf(x, y, z);
    results[4] = x / y;
    results[5] = sqrtf(x);
    results[6] = widen((u16)index);
    results[7] = __uint_as_float(narrow(fminf(fmaxf(x, -65504.0f), 65504.0f)));
    results[8] = (float)(int)given.w;
    results[9] = (float)__float2int_rn((float)((int)given.w >> 12) * 0.25f);
}
