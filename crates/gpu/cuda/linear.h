// Linear layers. Each format of weights is a module of its own, so that the driver compiles only those that a model has.
#include "common.h"

enum Finish { STORE, ADD, ADD_AND_ROUND };

struct LinearArgs {
    const u8* weights;
    const float* bias;  // or null
    const float* floats;
    const Rounded* rounded;
    const int* experts;  // if set, whose matrix each eight rows take; -1 skips them
    float* outputs;
    size_t expert_bytes;
    int rows, inputs, count, stride;  // `count` outputs of a row, and `stride` between rows
    Finish finish;
    int scales_are_bfloats;
    u32 levels[4];  // the signed byte that each four-bit code stands for
};

FN int expert_of_block(const LinearArgs& a) { return a.experts ? a.experts[blockIdx.x] : 0; }

FN void finish(const LinearArgs& a, int expert, int row, int output, float sum) {
    if (row >= a.rows || output >= a.count) return;
    if (a.bias) sum += load<float>(a.bias + (size_t)expert * a.count + output);
    float& out = a.outputs[(size_t)row * a.stride + output];
    if (a.finish != STORE) sum = out + sum;
    out = a.finish == ADD_AND_ROUND ? short_float(sum) : sum;
}
