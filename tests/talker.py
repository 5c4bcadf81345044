"""A checkpoint with all that a chat model has but sense: the seeded weights, a tokenizer and a chat template.

It picks tokens nearly at random, which is the hardest test of a grammar. A `logit_bias` nudges it into a tool call,
or towards the end of a string.
"""

import json

from harness import MODEL, run

# Tokens that reach across the end of a string, of the arguments and of a call.
LONG_TOKENS = {248: '"}', 249: '{"', 250: '": ', 251: '}}\n', 252: '", "'}
START, CALL, END = 253, 254, 255
CONTROL_TOKENS = {START: "<|start|>", CALL: "<|call|>", END: "<|end|>"}

TEMPLATE = """\
{{ bos_token }}{% for tool in tools %}tool: {{ tool.function | tojson }}
{% endfor %}
{% for message in messages %}{{ message.role }}: {{ message.content }}
{%- for call in message.tool_calls %}<|call|>{{ call.function | tojson }}
;{% endfor %}<|end|>{% endfor %}
{% if add_generation_prompt %}assistant: {% endif %}"""


# The thinker is a talker whose every turn opens with thoughts.
THINK, THOUGHT = 246, 247
THINKING_TEMPLATE = TEMPLATE.replace(
    "{{ message.content }}",
    "{% if message.reasoning_content %}<think>{{ message.reasoning_content }}</think>{% endif %}{{ message.content }}",
).replace("assistant: {% endif %}", "assistant: <think>{% if enable_thinking is false %}</think>{% endif %}{% endif %}")


def write_thinker(folder):
    return write_talker(folder, THINKING_TEMPLATE, CONTROL_TOKENS | {THINK: "<think>", THOUGHT: "</think>"})


def write_talker(folder, template=TEMPLATE, controls=CONTROL_TOKENS):
    run("export", folder, "--model", MODEL)
    vocabulary = {f"<0x{byte:02X}>": byte for byte in range(min(LONG_TOKENS | controls))}
    vocabulary |= {text: id for id, text in (LONG_TOKENS | controls).items()}
    flags = {"special": True, "single_word": False, "lstrip": False, "rstrip": False, "normalized": False}
    start, text = {"SpecialToken": {"id": "<|start|>", "type_id": 0}}, {"Sequence": {"id": "A", "type_id": 0}}
    files = {
        "tokenizer.json": {
            "model": {"type": "BPE", "vocab": vocabulary, "merges": [], "byte_fallback": True},
            "added_tokens": [{"id": id, "content": text, **flags} for id, text in controls.items()],
            "post_processor": {
                "type": "TemplateProcessing",
                "single": [start, text],
                "pair": [start, text, text],
                "special_tokens": {"<|start|>": {"id": "<|start|>", "ids": [START], "tokens": ["<|start|>"]}},
            },
        },
        "tokenizer_config.json": {"chat_template": template, "bos_token": "<|start|>", "eos_token": "<|end|>"},
        "generation_config.json": {"eos_token_id": END},
    }
    for name, content in files.items():
        (folder / name).write_text(json.dumps(content))
    return folder
