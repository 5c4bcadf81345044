// Lets Slang read the CUDA C of kernels/, with the names of cuda/dialect.h. A subgroup may have any width.
#include "exact.h"

typedef uint8_t u8;
typedef uint16_t u16;
typedef uint u32;
typedef int64_t i64;

struct real2 { real x, y; };
struct real4 { real x, y, z, w; };
real4 make_float4(real x, real y, real z, real w) { return {x, y, z, w}; }
uint4 make_uint4(uint x, uint y, uint z, uint w) { return uint4(x, y, z, w); }
#define float real
#define float2 real2
#define float4 real4

static uint3 threadIdx, blockIdx;

#define FN
#define KERNEL(name, threads, Args) \
    [shader("compute")] [numthreads(threads, 1, 1)] void name(uniform Args a, uint3 thread : SV_GroupThreadID, uint3 block : SV_GroupID) { \
        threadIdx = thread; \
        blockIdx = block; \
        name##_body(a); \
    } \
    void name##_body(Args a)
#define UNROLL(turns) [loop]
#define FOR(i, n) [unroll] for (int i = 0; i < (n); i++)
#define __shared__ static groupshared
// The threads of a block also meet in global memory. Slang's own barrier for that would wait for the whole device.
void __syncthreads() { spirv_asm { OpControlBarrier Workgroup Workgroup AcquireRelease|UniformMemory|WorkgroupMemory }; }
// All must stay, for the exchanges to come.
#define MAY_LEAVE(condition)

#define COUNT_UP(counter) count_up(counter)
[ForceInline] int count_up(__ref int counter) {
    int old;
    InterlockedAdd(counter, 1, old);
    return old;
}

// Lavapipe 26 makes a read that is the same for all threads even in a branch that none takes, so its address must be sound.
#define ELEMENT_OR(array, index, otherwise, spare) element_or(array, index, otherwise, (int*)(spare))
int element_or(int* array, int index, int otherwise, int* spare) {
    return select(array != nullptr, *(array != nullptr ? array + index : spare), otherwise);
}
real element_or(real* array, int index, real otherwise, int* spare) {
    return __uint_as_float(uint(element_or((int*)array, index, int(otherwise.bits), spare)));
}

// Some drivers have only 32 KB of shared memory.
static const int STAGED = 4096;

T load<T>(T* at) { return *at; }
// Slang would not say that vectors are aligned.
uint4 load(uint4* at) { return spirv_asm { result:$$uint4 = OpLoad $at Aligned 16 }; }
float4 load(float4* at) {
    uint4 v = load((uint4*)at);
    return {__uint_as_float(v.x), __uint_as_float(v.y), __uint_as_float(v.z), __uint_as_float(v.w)};
}

int add_four_products(int sum, uint x, uint y) { return dot4add_i8packed(x, y, sum); }
uint __byte_perm(uint low, uint high, uint selectors) {
    uint4 at = uint4(selectors) >> uint4(0, 4, 8, 12) & 7;
    uint4 bytes = (select(at < 4, uint4(low), uint4(high)) >> (at % 4 * 8) & 255) << uint4(0, 8, 16, 24);
    return bytes.x | bytes.y | bytes.z | bytes.w;
}
uint four_levels(uint levels[4], uint bytes) {
    uint4 code = uint4(bytes) >> uint4(0, 8, 16, 24) & 15;
    uint4 low = select(code < 4, uint4(levels[0]), uint4(levels[1])), high = select(code < 12, uint4(levels[2]), uint4(levels[3]));
    uint4 found = (select(code < 8, low, high) >> (code % 4 * 8) & 255) << uint4(0, 8, 16, 24);
    return found.x | found.y | found.z | found.w;
}

groupshared uint posted[1024];
uint exchange(uint value, int lane_mask) {
    // A subgroup's threads are consecutive on all known drivers, and the known answers would show one where they are not.
    if (lane_mask < int(WaveGetLaneCount())) {
        GroupMemoryBarrierWithWaveSync();
        return WaveReadLaneAt(value, int(WaveGetLaneIndex()) ^ lane_mask);
    }
    GroupMemoryBarrierWithGroupSync();
    posted[threadIdx.x] = value;
    GroupMemoryBarrierWithGroupSync();
    return posted[threadIdx.x ^ lane_mask];
}
real exchange(real value, int lane_mask) { return __uint_as_float(exchange(value.bits, lane_mask)); }
