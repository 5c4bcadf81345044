#!/usr/bin/env python3
"""Checks every weight format and kind of tokenizer against llama.cpp, which shares no code with ours.

    pip install gguf llama-cpp-python
    cargo build --release
    scripts/check-checkpoints.py [--write]

It makes a small random Llama, has llama.cpp quantise it, and compares prompts' ids and logits. The same
weights as a Hugging Face folder must give the logits of the GGUF. `--write` records anew what
`cargo test` is held to: the logits of the file that those tests leave in target/tmp.
"""

import ctypes
import json
import struct
import subprocess
import tempfile
from pathlib import Path

import gguf
import llama_cpp
import numpy as np

import checking
from checking import ROOT

LOGITS = ROOT / "crates/model/tests/fixtures/llama-cpp.json"
WIDTH, INNER, HEADS, KV_HEADS, BLOCKS, THETA = 256, 512, 4, 2, 3, 500_000.0
HEAD = WIDTH // HEADS
STRETCH = {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0,
           "original_max_position_embeddings": 64}
PROSE = "the lantern fish swims in the deep, and then the other lanterns shine 1234 times. It's there!\n"
TEXTS = [PROSE * 3, "  two  spaces\n\nand\ttabs ", "né 🐟 12345678 THE'LL", "a</s>the <s> b"]
# Each kind of file, and how far llama.cpp's own rounding may take its logits, whose deviation is 1.
KINDS = {"ALL_F32": 0.01, "MOSTLY_F16": 0.01, "MOSTLY_BF16": 0.05} | {
    f"MOSTLY_{kind}": 0.15 for kind in "Q8_0 Q4_0 Q4_1 Q5_0 Q5_1 Q2_K Q3_K_M Q4_K_M Q5_K_M Q6_K IQ4_NL IQ4_XS".split()}
NAMES = {"attn_norm": "input_layernorm", "attn_q": "self_attn.q_proj", "attn_k": "self_attn.k_proj",
         "attn_v": "self_attn.v_proj", "attn_output": "self_attn.o_proj", "ffn_gate": "mlp.gate_proj",
         "ffn_norm": "post_attention_layernorm", "ffn_up": "mlp.up_proj", "ffn_down": "mlp.down_proj"}


def learn_merges(text):
    """Plain byte-pair training."""
    pieces, merges = list(text), []
    for _ in range(40):
        pairs = list(zip(pieces, pieces[1:]))
        merges.append(max(pairs, key=pairs.count))
        pieces = "\0".join(["", *pieces, ""]).replace("\0%s\0%s\0" % merges[-1], "\0%s%s\0" % merges[-1])
        pieces = pieces.strip("\0").split("\0")
    return list(dict.fromkeys(merges))


def add_vocabulary(writer, kind):
    if kind == "sentencepiece":
        text = PROSE.strip().replace(" ", "▁")
        pieces = list(dict.fromkeys([a + b for a, b in learn_merges(text)] + sorted(set(text))))
        tokens = [(f"<0x{byte:02X}>", 6) for byte in range(256)] + [(piece, 1) for piece in pieces]
        writer.add_tokenizer_model("llama")
        writer.add_token_scores([-float(rank) for rank in range(len(tokens) + 3)])
    else:
        letters = gguf.vocab.bytes_to_unicode()
        merges = learn_merges("".join(letters[byte] for byte in PROSE.encode()))
        tokens = [(piece, 1) for piece in dict.fromkeys([*letters.values(), *(a + b for a, b in merges)])]
        writer.add_tokenizer_model("gpt2")
        writer.add_tokenizer_pre(kind)
        writer.add_token_merges([" ".join(pair) for pair in merges])
    tokens = [("<unk>", 2), ("<s>", 3), ("</s>", 3)] + tokens
    writer.add_token_list([text for text, _ in tokens])
    writer.add_token_types([kind for _, kind in tokens])
    writer.add_bos_token_id(1)
    writer.add_eos_token_id(2)
    return len(tokens)


def random_tensors(vocabulary):
    """GGUF's name, Hugging Face's, and the weights."""
    random = np.random.default_rng(7)
    matrix = lambda outputs, inputs: random.normal(0, inputs**-0.5, (outputs, inputs))
    norm = lambda: random.normal(1, 0.1, WIDTH)
    yield "token_embd", "model.embed_tokens", matrix(vocabulary, WIDTH) * 16
    yield "output_norm", "model.norm", norm()
    yield "output", "lm_head", matrix(vocabulary, WIDTH)
    shapes = {"attn_k": (KV_HEADS * HEAD, WIDTH), "attn_v": (KV_HEADS * HEAD, WIDTH),
              "ffn_gate": (INNER, WIDTH), "ffn_up": (INNER, WIDTH), "ffn_down": (WIDTH, INNER)}
    for block in range(BLOCKS):
        for ours, theirs in NAMES.items():
            weights = norm() if "norm" in ours else matrix(*shapes.get(ours, (WIDTH, WIDTH)))
            yield f"blk.{block}.{ours}", f"model.layers.{block}.{theirs}", weights


def rope_factors():
    """As llama.cpp's converter derives them from STRETCH."""
    turns = 64 / (2 * np.pi * THETA ** (np.arange(0, HEAD, 2) / HEAD))
    smooth = (turns - 1) / (4 - 1)
    return np.where(turns > 4, 1, np.where(turns < 1, 8, 1 / ((1 - smooth) / 8 + smooth))).astype(np.float32)


def write_gguf(path, tokenizer):
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_block_count(BLOCKS)
    writer.add_context_length(512)
    writer.add_embedding_length(WIDTH)
    writer.add_feed_forward_length(INNER)
    writer.add_head_count(HEADS)
    writer.add_head_count_kv(KV_HEADS)
    writer.add_layer_norm_rms_eps(1e-5)
    writer.add_rope_freq_base(THETA)
    vocabulary = add_vocabulary(writer, tokenizer)
    writer.add_tensor("rope_freqs.weight", rope_factors())
    for name, _, weights in random_tensors(vocabulary):
        if name.endswith(("attn_q", "attn_k")):
            weights = weights.reshape(-1, 2, HEAD // 2, WIDTH).swapaxes(1, 2).reshape(weights.shape)
        writer.add_tensor(name + ".weight", weights.astype(np.float32))
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return vocabulary


def write_folder(folder, vocabulary):
    folder.mkdir()
    header, data = {}, b""
    for _, name, weights in random_tensors(vocabulary):
        offsets = [len(data), len(data) + 4 * weights.size]
        header[name + ".weight"] = {"dtype": "F32", "shape": weights.shape, "data_offsets": offsets}
        data += weights.astype(np.float32).tobytes()
    header = json.dumps(header).encode()
    (folder / "model.safetensors").write_bytes(struct.pack("<Q", len(header)) + header + data)
    (folder / "tokenizer.json").write_text(json.dumps({"model": {"type": "BPE", "vocab": {}, "merges": []}}))
    (folder / "config.json").write_text(json.dumps({
        "model_type": "llama", "num_hidden_layers": BLOCKS, "hidden_size": WIDTH, "intermediate_size": INNER,
        "num_attention_heads": HEADS, "num_key_value_heads": KV_HEADS, "vocab_size": vocabulary,
        "max_position_embeddings": 512, "rms_norm_eps": 1e-5, "rope_theta": THETA, "rope_scaling": STRETCH,
    }))


def ask(relay, model, prompts):
    lines = "".join(json.dumps({"prompt": p, "max_tokens": 1, "logits": True}) + "\n" for p in prompts)
    answers = subprocess.check_output([relay, "reference", "--model", model], input=lines, text=True)
    return [json.loads(line) for line in answers.splitlines()]


def compare(relay, path):
    """Requires the same ids, and returns the greatest distance between logits."""
    theirs = llama_cpp.Llama(str(path), logits_all=True, verbose=False, n_threads=1, n_threads_batch=1)
    distance = 0
    for text, ours in zip(TEXTS, ask(relay, path, TEXTS), strict=True):
        ids = theirs.tokenize(text.encode(), special=True)
        assert ours["prompt"] == ids, f"{path.name} cuts {text!r} into\n{ours['prompt']}, and not\n{ids}"
        theirs.reset()
        theirs.eval(ids)
        distance = max(distance, np.abs(theirs.scores[len(ids) - 1] - ours["logits"]).max())
    return distance


def quantise(source, target, kind):
    params = llama_cpp.llama_model_quantize_default_params()
    params.ftype, params.allow_requantize = getattr(llama_cpp, "LLAMA_FTYPE_" + kind), True
    assert llama_cpp.llama_model_quantize(bytes(source), bytes(target), ctypes.byref(params)) == 0


def write_logits(folder):
    """As F32, where llama.cpp rounds no activation."""
    quantise(ROOT / "target/tmp/tiny.gguf", folder / "tiny.gguf", "ALL_F32")
    theirs = llama_cpp.Llama(str(folder / "tiny.gguf"), logits_all=True, type_k=0, type_v=0, verbose=False)
    theirs.eval([i * 7 % 256 for i in range(70)])
    LOGITS.write_text(json.dumps([round(logit, 4) for logit in theirs.scores[69].tolist()]) + "\n")


def main():
    args = checking.parser(__doc__).parse_args()

    with tempfile.TemporaryDirectory() as folder:
        folder = Path(folder)
        for tokenizer in ["gpt-2", "smollm", "llama-bpe", "sentencepiece"]:
            plain = folder / f"{tokenizer}.gguf"
            vocabulary = write_gguf(plain, tokenizer)
            assert compare(args.relay, plain) < KINDS["ALL_F32"]
            print(f"{tokenizer}: the same ids")
        for kind, tolerance in KINDS.items():
            quantise(plain, folder / f"{kind}.gguf", kind)
            distance = compare(args.relay, folder / f"{kind}.gguf")
            print(f"{kind}: logits within {distance:.4f}")
            assert distance < tolerance
        write_folder(folder / "folder", vocabulary)
        [a], [b] = (ask(args.relay, model, [list(range(3, 200))]) for model in [plain, folder / "folder"])
        distance = np.abs(np.subtract(a["logits"], b["logits"])).max()
        print(f"as a Hugging Face folder: logits within {distance:.1e} of the GGUF's")
        assert distance < 1e-4
        if args.write:
            write_logits(folder)


if __name__ == "__main__":
    main()
