"""A checkpoint whose tokens are the bytes and some longer words. A request says what it wants to write, by replacing its block's output."""

import json
import re

import numpy as np
from actor import replace
from harness import run

START, END = "<|im_start|>", "<|im_end|>"
MARKS = ["<tool_call>", "</tool_call>", "<think>", "</think>"]
WIDTH = 32
# As Qwen3 writes a call, and as Qwen3-Coder does.
JSON_CALL = '<tool_call>\n{"name": "{{ c.function.name }}", "arguments": {{ c.function.arguments | tojson }}}\n</tool_call>'
TAG_CALL = (
    "<tool_call>\n<function={{ c.function.name }}>\n{% for k, v in c.function.arguments | items %}<parameter={{ k }}>\n"
    "{{ v if v is string else v | tojson }}\n</parameter>\n{% endfor %}</function>\n</tool_call>"
)
TEMPLATE = (
    "{% if tools %}<|im_start|>system\n{% for t in tools %}{{ t.function.name }}\n{% endfor %}<|im_end|>\n{% endif %}"
    "{% for m in messages %}<|im_start|>{{ m.role }}\n{% if m.reasoning_content %}<think>\n{{ m.reasoning_content }}\n</think>\n\n{% endif %}"
    "{{ m.content or '' }}{% for c in m.tool_calls or [] %}{% if not loop.first or m.content %}{{ '\\n' }}{% endif %}CALL"
    "{% endfor %}<|im_end|>\n{% endfor %}{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}"
)
GO = [{"role": "user", "content": "Go."}]


def in_json(name, arguments):
    """A call, whose arguments are a value or its text."""
    text = arguments if isinstance(arguments, str) else json.dumps(arguments)
    return f'<tool_call>\n{{"name": "{name}", "arguments": {text}}}\n</tool_call>'


def object_of(**properties):
    return {"type": "object", "properties": properties, "required": list(properties), "additionalProperties": False}


def tool(name, schema, **more):
    return {"type": "function", "function": {"name": name, "parameters": schema, **more}}


class Scripted:
    def __init__(self, folder, words=(), call=JSON_CALL):
        run("export", folder, "--model", "seeded:1")
        self.folder, self.gateway = folder, None
        long = [*words, *MARKS, START, END]
        self.spellings = [bytes([byte]) for byte in range(256)] + [word.encode() for word in long]
        self.id_of = {spelling: id for id, spelling in enumerate(self.spellings)}
        self.longest = max(map(len, self.spellings))
        draw = np.random.default_rng(1)
        self.head = draw.normal(size=(len(self.spellings), WIDTH))
        self.head /= np.linalg.norm(self.head, axis=1, keepdims=True)
        tensors = {"model.embed_tokens.weight": draw.normal(size=self.head.shape), "lm_head.weight": 4 * self.head}
        replace(folder / "model.safetensors", tensors | {"model.norm.weight": np.ones(WIDTH)})

        ids = {text: id for id, text in enumerate([f"<0x{byte:02X}>" for byte in range(256)] + long)}
        flags = dict.fromkeys(["single_word", "lstrip", "rstrip", "normalized"], False)
        added = [{"id": ids[text], "content": text, "special": text not in MARKS, **flags} for text in [*MARKS, START, END]]
        files = {
            "config": json.loads((folder / "config.json").read_text()) | {"vocab_size": len(ids), "max_position_embeddings": 4096},
            "tokenizer": {"model": {"type": "BPE", "vocab": ids, "merges": [], "byte_fallback": True}, "added_tokens": added},
            "tokenizer_config": {"chat_template": TEMPLATE.replace("CALL", call), "eos_token": END},
            "generation_config": {"eos_token_id": ids[END]},
        }
        for name, content in files.items():
            (folder / f"{name}.json").write_text(json.dumps(content))

    def ids(self, text):
        """The marks, and between them the longest token first."""
        ids = []
        for rest in map(str.encode, re.split(f"({'|'.join(MARKS)})", text)):
            while rest:
                word = next(rest[:size] for size in range(self.longest, 0, -1) if rest[:size] in self.id_of)
                ids.append(self.id_of[word])
                rest = rest[len(word) :]
        return ids

    def spell(self, ids):
        return b"".join(self.spellings[id] for id in ids).decode(errors="replace").removesuffix(END)

    def vector(self, ranked):
        """One at which these tokens are the likeliest, in this order."""
        vector = sum(self.head[token] * 0.8**place for place, token in enumerate(ranked))
        for _ in range(2000):
            scores, is_right = self.head @ vector, True
            for token in ranked:
                own, scores[token] = scores[token], -np.inf
                if own < scores.max() + 0.05:
                    vector, is_right = vector + 0.05 * (self.head[token] - self.head[scores.argmax()]), False
            if is_right:
                return vector.round(3).tolist()
        raise ValueError(f"no vector ranks {ranked}")

    def wants(self, prompt_length, script, afterwards=(END,)):
        """The `interventions` by which it wants `script`, and `afterwards` at each later place.

        A script is a text, or a list of texts and tuples. A tuple has the choices for one token, the likeliest first.
        """
        ranks = []
        for part in [script] if isinstance(script, str) else script:
            ranks += [[id] for id in self.ids(part)] if isinstance(part, str) else [[self.ids(choice)[0] for choice in part]]
        first = prompt_length - 1
        return [
            {"block": 0, "replace": self.vector([self.ids(choice)[0] for choice in afterwards]), "from": first},
            {"block": 0, "replace": [self.vector(ranked) for ranked in ranks], "positions": list(range(first, first + len(ranks)))},
        ]

    def request(self, script, path="chat/completions", afterwards=(END,), **body):
        """The body of a request to its gateway, in which it wants `script`, unless that is refused anyway."""
        body = {"input" if path == "responses" else "messages": GO, "temperature": 0} | body
        answer = json.load(self.gateway.post(path, **body | {"max_tokens": 1, "stream": False}))
        if answer.get("error"):
            return body
        length = answer["usage"].get("prompt_tokens") or answer["usage"]["input_tokens"]
        return {"max_tokens": 400, "interventions": self.wants(length, script, afterwards)} | body

    def chat(self, script, **body):
        """The first choice, or else the error."""
        answer = json.load(self.gateway.post("chat/completions", **self.request(script, **body)))
        return answer["choices"][0] if "choices" in answer else answer
