"""The newer families through the gateway: each thinks, calls a tool in its own markup, and loses a peer meanwhile.

Their blocks are those of the tiny random checkpoints that are held to transformers. As in `actor.py`, the embedding and
the head follow a script. The templates keep only the markup.
"""

import base64
import json
import shutil
import struct
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
from harness import Swarm, proof, reference

FIXTURES = Path(__file__).parent.parent / "crates/model/tests/fixtures/families"
QUESTION = [{"role": "user", "content": "Rain in Oslo?"}]
PARAMETERS = {"type": "object", "properties": {"city": {"type": "string"}, "days": {"type": "integer"}}}
TOOLS = [{"type": "function", "function": {"name": "weather", "description": "", "parameters": PARAMETERS}}]
THOUGHTS = [f"step {number};" for number in range(30)]


@dataclass
class Family:
    # How its template writes the call `f`, whose id is `c.id`, and how the model writes ours.
    call_template: str | None
    call: list[str]
    controls: list[str] = field(default_factory=list)
    settings: dict = field(default_factory=dict)
    end: str = "<|end|>"


def in_tags(before, argument, after):
    text = "{% set text = v if v is string else v | tojson %}"
    return f"{{{{ {before} }}}}{{% for k, v in f.arguments.items() %}}{text}{{{{ {argument} }}}}{{% endfor %}}{{{{ {after} }}}}"


KIMI = [f"<|tool_{name}|>" for name in ["calls_section_begin", "call_begin", "call_argument_begin", "call_end", "calls_section_end"]]
QWEN = Family(
    in_tags(r"'<tool_call>\n<function=' + f.name + '>\n'", r"'<parameter=' + k + '>\n' + text + '\n</parameter>\n'", r"'</function>\n</tool_call>'"),
    ["<tool_call>", "\n<function=weather>\n<parameter=city>\nOslo\n</parameter>\n", "<parameter=days>\n2\n</parameter>\n</function>\n", "</tool_call>"])
FAMILIES = {
    "qwen3-moe": replace(QWEN, settings={"qkv_bias": False, "use_qk_norm": True}),
    "minimax-m2": Family(
        in_tags(r"""'<minimax:tool_call>\n<invoke name="' + f.name + '">\n'""", r"""'<parameter name="' + k + '">' + text + '</parameter>\n'""",
                r"'</invoke>\n</minimax:tool_call>'"),
        ["<minimax:tool_call>", '\n<invoke name="weather">\n<parameter name="city">Oslo</parameter>\n',
         '<parameter name="days">2</parameter>\n</invoke>\n', "</minimax:tool_call>"],
        end="[e~["),
    "kimi-k2.5-int4": Family(
        KIMI[0] + KIMI[1] + "{{ c.id }}" + KIMI[2] + "{{ f.arguments | tojson }}" + KIMI[3] + KIMI[4],
        [*KIMI[:2], "functions.weather:0", KIMI[2], '{"city": "Oslo", "days": 2}', *KIMI[3:]],
        controls=KIMI, end="<|im_end|>"),
    # Its folder has no template.
    "deepseek-v3.2": Family(
        None,
        ["\n\n<｜DSML｜function_calls>", '\n<｜DSML｜invoke name="weather">\n', '<｜DSML｜parameter name="city" string="true">Oslo</｜DSML｜parameter>\n',
         '<｜DSML｜parameter name="days" string="false">2</｜DSML｜parameter>\n', "</｜DSML｜invoke>\n</｜DSML｜function_calls>"],
        end="<｜end▁of▁sentence｜>"),
    "glm-5": Family(
        in_tags("'<tool_call>' + f.name", "'<arg_key>' + k + '</arg_key><arg_value>' + text + '</arg_value>'", "'</tool_call>'"),
        ["<tool_call>", "weather<arg_key>city</arg_key><arg_value>Oslo</arg_value>", "<arg_key>days</arg_key><arg_value>2</arg_value>", "</tool_call>"]),
    "qwen3.5-moe": QWEN,
    "qwen4-moe": QWEN,
}
FAMILIES["glm-5.2"] = FAMILIES["glm-5"]
FAMILIES["deepseek-v4"] = replace(
    FAMILIES["deepseek-v3.2"], call=[phrase.replace("function_calls", "tool_calls") for phrase in FAMILIES["deepseek-v3.2"].call])


def template(family):
    return ("{{ tools | tojson if tools }}{% for m in messages %}[{{ m.role }}]"
            "{% if m.reasoning_content %}<think>{{ m.reasoning_content }}</think>{% endif %}{{ m.content }}"
            "{% for c in m.tool_calls %}{% set f = c.function %}" + family.call_template + "{% endfor %}" + family.end
            + "{% endfor %}{% if add_generation_prompt %}[assistant]<think>{% endif %}")


def write_scripted(folder, name):
    family = FAMILIES[name]
    shutil.copytree(FIXTURES / name / "folder", folder)
    script = ["<think>", *THOUGHTS, "</think>", *family.call, family.end]
    controls = ["<think>", "</think>", family.end, *family.controls]
    phrases = [phrase for phrase in script if phrase not in controls]
    ids = {text: id for id, text in enumerate([f"<0x{byte:02X}>" for byte in range(256)] + phrases + controls)}
    embedding, head = np.zeros((2, len(ids), 32))
    embedding[:, 0] = 1
    for index, (text, successor) in enumerate(pairwise(script)):
        axis, sign = 1 + index // 2, (-1) ** index
        embedding[ids[text], axis], head[ids[successor], axis] = sign, 20 * sign
    for shard in folder.glob("*.safetensors"):
        replace_ends(shard, {"embed_tokens.weight": 300 * embedding, "head.weight": head, "tid2eid": np.tile([0, 1], (len(ids), 1))})

    config = json.loads((folder / "config.json").read_text())
    # Qwen4's n-grams begin anew after that token. The others must find their ends without it.
    end = ids[family.end] if name.startswith("qwen4") else None
    config.get("text_config", config).update(family.settings, vocab_size=len(ids), max_position_embeddings=4096, eos_token_id=end)
    added = {ids[text]: {"content": text, "special": True} for text in controls}
    text = {"eos_token": family.end, "added_tokens_decoder": added}
    files = {"config.json": config, "generation_config.json": {}, "tokenizer_config.json": text}
    if family.call_template:
        text["chat_template"] = template(family)
    if name.startswith("kimi"):
        (folder / "tokenizer.json").unlink()
        ranked = [bytes([byte]) for byte in range(256)] + [phrase.encode() for phrase in phrases]
        (folder / "tiktoken.model").write_text("".join(f"{base64.b64encode(token).decode()} {rank}\n" for rank, token in enumerate(ranked)))
        text["auto_map"] = {"AutoTokenizer": ["tokenization_kimi.TikTokenTokenizer", None]}
    else:
        files["tokenizer.json"] = {"model": {"type": "BPE", "vocab": ids, "merges": [], "byte_fallback": True}}
    for file, content in files.items():
        (folder / file).write_text(json.dumps(content))
    return folder


def replace_ends(path, tensors):
    """Replaces the tensors of a safetensors file whose names end so."""
    data = path.read_bytes()
    start = 8 + struct.unpack("<Q", data[:8])[0]
    header, body = json.loads(data[8:start]), b""
    header.pop("__metadata__", None)
    for name, entry in header.items():
        stored = data[start:][slice(*entry["data_offsets"])]
        for tensor in (tensor for ending, tensor in tensors.items() if name.endswith(ending)):
            kind, entry["dtype"] = ("<i8", "I64") if tensor.dtype == int else ("<f4", "F32")
            stored, entry["shape"] = tensor.astype(kind).tobytes(), tensor.shape
        entry["data_offsets"] = [len(body), len(body) + len(stored)]
        body += stored
    text = json.dumps(header).encode()
    path.write_bytes(struct.pack("<Q", len(text)) + text + body)


@pytest.fixture(scope="module")
def stories(tmp_path_factory):
    """The swarms mostly wait, so they run side by side."""
    folder = tmp_path_factory.mktemp("models")
    with ThreadPoolExecutor(len(FAMILIES)) as threads:
        yield {name: threads.submit(think_and_call, folder / name, name) for name in FAMILIES}


@pytest.mark.parametrize("name", FAMILIES)
def test_a_family_thinks_and_calls_a_tool_while_a_peer_is_killed(stories, name):
    stories[name].result()


def think_and_call(folder, name):
    options = {"tools": TOOLS, "temperature": 0, "chat_template_kwargs": {"thinking": True}}
    with Swarm(write_scripted(folder, name)) as swarm:
        config = json.loads((folder / "config.json").read_text())
        rest = f"1..{config.get('text_config', config)['num_hidden_layers']}"
        swarm.serve("0..1")
        victim = swarm.serve(rest, "--step-ms 100")
        gateway = swarm.gateway()
        ask = lambda messages, **more: gateway.openai.chat.completions.create(model=name, messages=messages, extra_body=options, **more)
        # The thoughts would take the only holder 3 s, so it dies in their middle.
        stream, choices = iter(ask(QUESTION, stream=True)), []
        while not any(getattr(choice.delta, "reasoning_content", "") for choice in choices):
            choices += next(stream).choices
        victim.kill()
        swarm.serve(rest)
        choices += [choice for chunk in stream for choice in chunk.choices]

        thoughts = "".join(getattr(choice.delta, "reasoning_content", "") for choice in choices)
        pieces = [call.function for choice in choices for call in choice.delta.tool_calls or []]
        call = {"name": pieces[0].name, "arguments": "".join(piece.arguments or "" for piece in pieces)}
        assert (thoughts, call["name"], json.loads(call["arguments"])) == ("".join(THOUGHTS), "weather", {"city": "Oslo", "days": 2})
        assert choices[-1].finish_reason == "tool_calls"
        assert gateway.metric("gateway_repairs_total") > 0, "it must have met the fault"
        assert proof(choices[-1])["digest"] == reference(QUESTION, 100, swarm.model, **options)["digest"]

        turn = {"role": "assistant", "reasoning_content": thoughts, "tool_calls": [{"id": "a", "type": "function", "function": call}]}
        history = [*QUESTION, turn, {"role": "tool", "tool_call_id": "a", "content": "Rain."}]
        [choice] = ask(history).choices
        assert proof(choice)["digest"] == reference(history, 100, swarm.model, **options)["digest"]
