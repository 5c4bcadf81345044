#!/usr/bin/env python3
"""Records what llama.cpp makes of each weight format, which `cargo test -p relay-kernels` is held to.

    pip install gguf llama-cpp-python
    scripts/record-formats.py [PATH/libggml-base.so]

For each format: 256 weights as llama.cpp's quantiser stores them, then 256 of random bits under the same
half floats, so that every code and scale occurs; and all of them as llama.cpp reads them back.
It also writes the codebooks that define IQ1, IQ2 and IQ3.
"""

import ctypes
import importlib.util
import json
import sys
from pathlib import Path

import gguf
import numpy as np

from checking import ROOT

FIXTURE = ROOT / "crates/kernels/tests/fixtures/formats.jsonl"
CODEBOOKS = ROOT / "crates/kernels/src/linear/codebooks.bin"
WITH_CODEBOOK = ["IQ2_XXS", "IQ2_XS", "IQ2_S", "IQ3_XXS", "IQ3_S", "IQ1_S"]
# The bytes of a block that hold floats.
FLOATS = {"Q8_0": (0, 2), "Q4_0": (0, 2), "Q4_1": (0, 4), "Q5_0": (0, 2), "Q5_1": (0, 4), "IQ4_NL": (0, 2),
          "MXFP4": (0, 1), "Q2_K": (80, 84), "Q3_K": (108, 110), "Q4_K": (0, 4), "Q5_K": (0, 4),
          "Q6_K": (208, 210), "IQ4_XS": (0, 2), **dict.fromkeys(WITH_CODEBOOK, (0, 2)),
          "IQ1_M": (55, 56), "NVFP4": (0, 4)}


def library():
    if sys.argv[1:]:
        return ctypes.CDLL(sys.argv[1])
    package = Path(importlib.util.find_spec("llama_cpp").origin).parent
    return ctypes.CDLL(next(package.glob("lib/libggml-base.*")))


def pointer(array):
    return array.ctypes.data_as(ctypes.c_void_p)


def record(ggml, random, name):
    kind, size = gguf.GGMLQuantizationType[name], ctypes.c_int64
    weights = random.normal(0, 0.05, 256).astype(np.float32)
    block_weights, block_bytes = gguf.GGML_QUANT_SIZES[kind]
    stored = np.zeros((256 // block_weights, block_bytes), np.uint8)
    importance = pointer(np.ones(256, np.float32)) if name in WITH_CODEBOOK else None
    ggml.ggml_quantize_chunk(int(kind), pointer(weights), pointer(stored), size(0), size(1), size(256), importance)
    if name == "F32":
        return stored[:64], weights[:64]
    if name == "F16":
        stored.view(np.float16)[:6, 0] = [0, -6e-8, 6.1e-5, 6e-5, -3e-5, 2]  # Subnormals, and their edge.
    if name in FLOATS:
        noise, floats = random.integers(0, 256, stored.shape, np.uint8), slice(*FLOATS[name])
        noise[:, floats] = stored[:, floats]
        stored = np.concatenate([stored, noise])
        read = "dequantize_row_" + name.lower().replace("_k", "_K")
    else:
        stored, read = stored[:64], {"F16": "ggml_fp16_to_fp32_row", "BF16": "ggml_bf16_to_fp32_row"}[name]
    if name == "MXFP4":
        stored[-3:, 0] = [0, 1, 2]  # Likewise.
    if name == "NVFP4":
        stored[-1, :4] = [0, 1, 0x7F, 0x87]  # Likewise, its NaN, and a sign.
    weights = np.zeros(len(stored) * block_weights, np.float32)
    getattr(ggml, read)(pointer(stored), pointer(weights), size(len(weights)))
    return stored, weights


def codebook(name):
    quantiser = getattr(gguf.quants, name)
    quantiser.init_grid()
    return (quantiser.grid + (name == "IQ1_S")).astype(np.uint8).tobytes()


def main():
    CODEBOOKS.write_bytes(b"".join(map(codebook, WITH_CODEBOOK)))
    ggml, random = library(), np.random.default_rng(7)
    with FIXTURE.open("w") as out:
        for name in ["F32", "F16", "BF16", *FLOATS]:
            stored, weights = record(ggml, random, name)
            line = [name, stored.ravel().tolist(), [float(str(weight)) for weight in weights]]
            print(json.dumps(line, separators=(",", ":")), file=out)


if __name__ == "__main__":
    main()
