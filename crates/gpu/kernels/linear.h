// Linear layers. Each format of weights is a module of its own, so that the driver compiles only those that a model has.
//
// The grid is [rows][outputs][heads], the first two in tiles. Each head has a matrix, inputs and outputs of its own.
#include "common.h"

struct LinearArgs {
    uint4* weights;
    float* bias;  // or null
    float* floats;
    Rounded* rounded;
    int* experts;  // if set, whose matrix each eight rows take; -1 skips them
    float* outputs;
    i64 expert_bytes;                      // between the matrices of experts, or of heads
    int rows, inputs, count;               // `count` outputs of a row
    int stride, head_stride;               // between the outputs of rows, and of heads
    int finish, scales_are_bfloats;
    u32 levels[4];  // the signed byte that each four-bit code stands for
};

FN int matrix_of_row(LinearArgs a, int row) { return ELEMENT_OR(a.experts, row / 8, BLOCK_Z, a.weights); }
FN u8* weights_of(LinearArgs a, int matrix) { return (u8*)a.weights + matrix * a.expert_bytes; }
FN int first_input_row(LinearArgs a) { return BLOCK_Z * ((a.rows + 7) & ~7); }

FN void finish(LinearArgs a, int expert, int row, int output, float sum) {
    if (row >= a.rows || output >= a.count) return;
    if (a.bias != nullptr) sum = sum + load(a.bias + (i64)expert * a.count + output);
    float* result = a.outputs + (i64)row * a.stride + (BLOCK_Z * a.head_stride + output);
    if (a.finish != STORE) sum = *result + sum;
    *result = a.finish == ADD_AND_ROUND ? short_float(sum) : sum;
}
