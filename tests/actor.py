"""A checkpoint that plays a capable model, so that agents can be tested at their default settings.

Each of its tokens is a whole phrase, and its head gives each token the one that follows it in a script. The chat
template reads the conversation, and ends the prompt with the cue of the script that fits. Its blocks are the seeded
model's, so a wrong activation still changes the digest.
"""

import json
import struct

import numpy as np
from harness import run

SECRET = "lantern-7431"
# What it says once a tool's result has the secret in it.
REPORT = ["The", " tool", " told", " me", " the", " secret", "."]
GREETING = ["Hello", " from", " a", " swarm", "!"]
THOUGHTS = ["They want", " a table."]
ESSAY = ["## Lanternfish\n\n", "They make **their own light**, and rise each night:\n\n", "- by day, 1,000 m down\n- by night, near the surface\n\n",
         "```python\n", "def depth(hour):\n    return 1000 if 6 <= hour < 18 else 50\n", "```\n\n",
         "| part | glows |\n| --- | :-: |\n| belly | yes |\n| tail | in males |\n\n",
         "Not run: <img src=x onerror=alert(1)> ", "![a picture](http://elsewhere.invalid/p.png) ", "[a link](javascript:alert(1))"]
# The arguments with which it calls each tool that it knows.
CALLS = {
    "read_secret": {"room": "attic"},
    "vault__open_door": {"room": "cellar"},
    "exec_command": {"cmd": "cat secret.txt"},
    "bash": {"command": "cat secret.txt"},
    "Bash": {"command": "cat secret.txt", "description": "Read it"},
    "exec": {"input": 'text(await tools.exec_command({cmd: "cat secret.txt"}))\n'},
    "tool_search": {"query": "secret"},
}
SCRIPTS = {
    "greet": GREETING,
    "report": REPORT,
    "essay": ["<think>", *THOUGHTS, "</think>", *ESSAY],
    "edit": ["hello.py\n```\n", 'print("Hello from a swarm")\n', "```\n"],
    **{name: [f'<tool_call>\n{{"name": "{name}", "arguments": ', json.dumps(arguments), "}\n</tool_call>"]
       for name, arguments in CALLS.items()},
}

TEMPLATE = """\
{% set cue = namespace(name="greet") %}
{% for tool in tools %}tool: {{ tool.function | tojson }}
{% if tool.function.name in CALLS and (tool.function.name != "tool_search" or cue.name == "greet") %}{% set cue.name = tool.function.name %}{% endif %}
{% endfor %}
{% for message in messages %}{{ message.role }}: {% if message.reasoning_content %}<think>{{ message.reasoning_content }}</think>{% endif %}{{ message.content }}
{%- for call in message.tool_calls %}<tool_call>
{{ call.function | tojson }}
</tool_call>{% endfor %}<|end|>
{%- if message.role == "tool" %}{% set cue.name = "report" if "SECRET" in message.content else "greet" %}{% endif %}
{%- if message.role in ["tool", "system"] and '"name": "read_secret"' in message.content %}{% set cue.name = "read_secret" %}{% endif %}
{%- if message.role == "user" and "lanternfish" in message.content %}{% set cue.name = "essay" %}{% endif %}
{%- if message.role == "user" and "hello.py" in message.content %}{% set cue.name = "edit" %}{% endif %}
{%- endfor %}
{% if add_generation_prompt %}assistant:<|{{ cue.name }}|>{% endif %}""".replace("CALLS", json.dumps(list(CALLS))).replace("SECRET", SECRET)


def write_actor(folder, blocks=8):
    run("export", folder, "--model", f"seeded:{blocks}")
    cues = {name: f"<|{name}|>" for name in SCRIPTS}
    controls = ["<|end|>", *cues.values(), "<think>", "</think>"]
    phrases = list(dict.fromkeys(phrase for script in SCRIPTS.values() for phrase in script if phrase not in controls))
    ids = {text: id for id, text in enumerate([f"<0x{byte:02X}>" for byte in range(256)] + controls + phrases)}

    # Each token that has a successor gets a direction, or its opposite. The first direction is every token's, and
    # calls for the end, which so wins wherever no script goes on.
    steps = [step for name, script in SCRIPTS.items() for step in zip([cues[name], *script], script)]
    embedding, head = np.zeros((2, len(ids), 32))
    embedding[:, 0], head[ids["<|end|>"], 0] = 1, 10
    for index, (text, successor) in enumerate(steps):
        axis, sign = 1 + index // 2, (-1) ** index
        embedding[ids[text], axis], head[ids[successor], axis] = sign, 20 * sign
    replace(folder / "model.safetensors", {"model.embed_tokens.weight": 300 * embedding, "lm_head.weight": head, "model.norm.weight": np.ones(32)})

    flags = {"special": True, "single_word": False, "lstrip": False, "rstrip": False, "normalized": False}
    files = {
        "config.json": json.loads((folder / "config.json").read_text()) | {"vocab_size": len(ids), "max_position_embeddings": 131072},
        "tokenizer.json": {
            "model": {"type": "BPE", "vocab": ids, "merges": [], "byte_fallback": True},
            "added_tokens": [{"id": ids[text], "content": text, **flags} for text in controls],
        },
        "tokenizer_config.json": {"chat_template": TEMPLATE, "eos_token": "<|end|>"},
        "generation_config.json": {"eos_token_id": ids["<|end|>"]},
    }
    for name, content in files.items():
        (folder / name).write_text(json.dumps(content))
    return folder


def replace(path, tensors):
    """Replaces some tensors of a safetensors file."""
    data = path.read_bytes()
    start = 8 + struct.unpack("<Q", data[:8])[0]
    header, body = {}, b""
    for name, entry in json.loads(data[8:start]).items():
        if name != "__metadata__":
            kept = np.frombuffer(data[start:][slice(*entry["data_offsets"])], "<f4").reshape(entry["shape"])
            tensor = tensors.get(name, kept).astype("<f4")
            header[name] = {"dtype": "F32", "shape": tensor.shape, "data_offsets": [len(body), len(body) + tensor.nbytes]}
            body += tensor.tobytes()
    text = json.dumps(header).encode()
    path.write_bytes(struct.pack("<Q", len(text)) + text + body)
