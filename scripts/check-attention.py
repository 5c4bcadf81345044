#!/usr/bin/env python3
"""What attention in integers costs a trained Llama, beside llama.cpp's 8-bit KV cache: the mean KL divergence of the next token from
that of the same weights with nothing rounded, in millionths of a nat, at every fourth position of a long text.

    pip install gguf safetensors tokenizers torch
    scripts/check-attention.py SmolLM2-360M-Instruct --llama-server llama-server [--outliers]

The weights are first rounded to Q8_0, and then written in three ways:

wide      as F32, where neither program rounds anything but the KV cache that it is told to
mixed     as F32 but for one matrix. That makes it a quantised model to us, so it shows our attention nearly alone
narrow    as Q8_0, which shows all that we round

--outliers makes four dimensions of each key 32 times larger, and the query's as much smaller. It also adds a constant of about
50 deviations to the pair that RoPE turns least. That stands in for the families whose keys are like that.
"""

import contextlib
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import checking
import gguf
import torch
from safetensors.torch import load_file
from tokenizers import Tokenizer

Q8_0 = gguf.GGMLQuantizationType.Q8_0
TEXTS = ["LICENSE-APACHE", "journal/gpu.md", "crates/kernels/src/pool.rs", "LICENSE-MIT", "journal/vulkan.md"]
NARROW_IN_MIXED = "blk.0.attn_q.weight"

Settings = dict[str, Any]
Tensors = dict[str, torch.Tensor]


def read_tensors(folder: Path, config: Settings) -> Tensors:
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    stored = load_file(folder / "model.safetensors")
    tensors = {str(names.get_name(name, [".weight"])): tensor.float() for name, tensor in stored.items()}
    # It is written as a Qwen 2, which is a Llama with biases.
    biased = [name for name in tensors if name.endswith(("_q.weight", "_k.weight", "_v.weight"))]
    return tensors | {name.replace("weight", "bias"): torch.zeros(len(tensors[name])) for name in biased}


def plant_outliers(tensors: Tensors, config: Settings) -> None:
    width = config["hidden_size"] // config["num_attention_heads"]
    # RoPE turns dimension i together with i + width / 2. With smaller queries there, the constant adds little to a score.
    factors, offsets = torch.ones(2, width // 2), torch.zeros(2, width // 2)
    factors[:, [5, 20]], factors[:, -1], offsets[:, -1] = 32, 8, 50
    for block in range(config["num_hidden_layers"]):
        queries, keys = (tensors[f"blk.{block}.attn_{it}.weight"] for it in "qk")
        deviation = (keys * tensors[f"blk.{block}.attn_norm.weight"]).norm(dim=1).mean()
        queries.view(-1, width, queries.shape[1]).div_(factors.view(-1, 1))
        keys.view(-1, width, keys.shape[1]).mul_(factors.view(-1, 1))
        tensors[f"blk.{block}.attn_k.bias"] = offsets.flatten().repeat(len(keys) // width) * deviation


def write(path: Path, folder: Path, config: Settings, tensors: Tensors) -> None:
    writer = gguf.GGUFWriter(path, "qwen2")
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config["rope_theta"])
    words = json.loads((folder / "tokenizer.json").read_text())["model"]
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("smollm")
    writer.add_token_list(sorted(words["vocab"], key=words["vocab"].get))
    writer.add_token_types([gguf.TokenType.NORMAL] * len(words["vocab"]))
    writer.add_token_merges([it if isinstance(it, str) else " ".join(it) for it in words["merges"]])
    for name, tensor in tensors.items():
        if tensor.dim() == 1 or not name.startswith("blk."):
            writer.add_tensor(name, tensor.numpy())
        elif path.stem == "narrow" or (path.stem == "mixed" and name == NARROW_IN_MIXED):
            writer.add_tensor(name, gguf.quantize(tensor.numpy(), Q8_0), raw_dtype=Q8_0)
        else:
            writer.add_tensor(name, gguf.dequantize(gguf.quantize(tensor.numpy(), Q8_0), Q8_0))
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def our_states(relay: str, model: Path, ids: list[int], config: Settings) -> torch.Tensor:
    """What the head is given."""
    question = {"prompt": ids, "max_tokens": 0, "hidden_states": [config["num_hidden_layers"] - 1]}
    answer = subprocess.check_output([relay, "reference", "--device", "cpu", "--model", model], input=json.dumps(question).encode())
    return torch.tensor(json.loads(answer)["hidden_states"][0])


def their_states(server: str, model: Path, ids: list[int], cache: str) -> torch.Tensor:
    flags = f"--embeddings --pooling none -b {len(ids)} -ub {len(ids)} -fa on -ctk {cache} -ctv {cache}".split()
    with contextlib.ExitStack() as stack:
        url = checking.start_llama_server(stack, server, torch.get_num_threads(), len(ids) + 1, 1, model, flags)
        return torch.tensor(checking.post(f"{url}/embeddings", content=ids)[0][0]["embedding"])


def divergence(head: torch.Tensor, truth: torch.Tensor, states: torch.Tensor) -> float:
    total = 0.0
    for pair in zip(truth[3::4].split(250), states[3::4].split(250), strict=True):
        known, found = ((rows @ head.T).double().log_softmax(1) for rows in pair)
        total += float((known.exp() * (known - found)).sum())
    return total / len(truth[3::4]) * 1e6


def main() -> None:
    parser = checking.parser(__doc__, has_fixture=False)
    parser.add_argument("folder", type=Path, help="a Llama from the Hub, with SmolLM2's kind of tokenizer and a tied head")
    parser.add_argument("--llama-server", required=True)
    parser.add_argument("--outliers", action="store_true")
    parser.add_argument("--positions", type=int, default=8000)
    args = parser.parse_args()
    config = json.loads((args.folder / "config.json").read_text())
    tensors, tokenizer = read_tensors(args.folder, config), Tokenizer.from_file(str(args.folder / "tokenizer.json"))
    ids = tokenizer.encode("\n".join((checking.ROOT / name).read_text() for name in TEXTS)).ids[: args.positions]
    if args.outliers:
        plant_outliers(tensors, config)
    head = tensors["token_embd.weight"]
    with tempfile.TemporaryDirectory() as scratch:
        wide, mixed, narrow = (Path(scratch, f"{name}.gguf") for name in ["wide", "mixed", "narrow"])
        for path in [wide, mixed, narrow]:
            write(path, args.folder, config, tensors)
        truth = our_states(args.relay, wide, ids, config)
        theirs = divergence(head, truth, their_states(args.llama_server, wide, ids, "q8_0"))
        alone, whole = (divergence(head, truth, our_states(args.relay, it, ids, config)) for it in [mixed, narrow])
    print(f"{len(ids)} positions: llama.cpp's 8-bit cache {theirs:.0f}; our attention {alone:.0f}, and all that we round {whole:.0f}")
    assert alone <= theirs


if __name__ == "__main__":
    main()
