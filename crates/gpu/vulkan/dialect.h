// Lets Slang read the CUDA C of kernels/, with the names of cuda/dialect.h. Nothing here knows the width of a subgroup.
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
// The threads of a block also meet in global memory.
#define __syncthreads() AllMemoryBarrierWithGroupSync()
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

groupshared uint posted[1024];
uint exchange(uint value, int lane_mask) {
    GroupMemoryBarrierWithGroupSync();
    posted[threadIdx.x] = value;
    GroupMemoryBarrierWithGroupSync();
    return posted[threadIdx.x ^ lane_mask];
}
real exchange(real value, int lane_mask) { return __uint_as_float(exchange(value.bits, lane_mask)); }
