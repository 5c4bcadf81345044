"""Gemma 4, MiniMax-M3, Muse Glimmer and Inkling 2 think and call a tool in their own markup.

The model follows a script, as in `actor.py`. The templates keep only the markup. To try published ones as well, put them into
a folder under names that begin as ours do, and name it in CHAT_TEMPLATES.
"""

import json
import os
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
from actor import replace
from harness import Swarm, reference, request, run
from talker import write_talker

FOLDERS = [Path(__file__).parent.parent / "crates/chat/tests/fixtures/templates", *filter(None, [os.environ.get("CHAT_TEMPLATES")])]
MARK, QUOTE = "]<]minimax[>[", '<|"|>'
# A second token for that byte, which no prompt has.
LINE_BREAK = "<0x0a>"
# Each family's thoughts, its call, and the token with which it then ends its turn.
SCRIPTS = {
    "gemma4": (["<|channel>", "thought\n", "Hm.\n", "<channel|>"],
               ["<|tool_call>", "call:weather{city:", QUOTE, "Oslo", QUOTE, ",days:[2]}", "<tool_call|>"], "<|tool_response>"),
    "minimax_m3": (["<mm:think>", "Hm.", "</mm:think>"],
                   [MARK, "<tool_call>", LINE_BREAK, MARK, '<invoke name="weather">', MARK, "<city>Oslo", MARK, "</city>", MARK, "<days>", MARK,
                    "<item>2", MARK, "</item>", MARK, "</days>", MARK, "</invoke>\n", MARK, "</tool_call>"], "<|eos|>"),
    "muse_glimmer": ([" to=self", "<|message|>", "Hm.", "<|eom|>", "<|start|>", "assistant"],
                     [" to=weather", "<|message|>", '<atem:function_calls>\n<atem:invoke name="weather">\n',
                      '<atem:parameter name="city">Oslo</atem:parameter>\n<atem:parameter name="days">[2]</atem:parameter>\n',
                      "</atem:invoke>\n</atem:function_calls>"], "<|eos|>"),
    "inkling2": (["<|message_model|>", "<|content_thinking|>", "Hm.", "<|end_message|>"],
                 ["<|message_model|>", "weather", "<|content_invoke_tool_json|>", '{"name":"weather","args":{"city":"Oslo","days":[2]}}',
                  "<|end_message|>"], "<|eos|>"),
}
CONTROLS = ["<|eos|>", "<|turn>", "<turn|>", "<|channel>", "<channel|>", "<|tool_call>", "<tool_call|>", "<|tool_response>", "<tool_response|>", QUOTE,
            "[e~[", MARK, "<tool_call>", "</tool_call>", "<mm:think>", "</mm:think>", "<|start|>", "<|message|>", "<|eom|>", "<|eot|>",
            "<|message_model|>", "<|content_thinking|>", "<|content_text|>", "<|content_invoke_tool_json|>", "<|end_message|>"]
TEMPLATES = {f"{path.parent.name}/{path.stem}": (name, path) for name in SCRIPTS for folder in FOLDERS for path in sorted(Path(folder).glob(f"{name}*"))}

QUESTION = [{"role": "user", "content": "Rain in Oslo?"}]
ARGUMENTS = {"city": "Oslo", "days": [2]}
DAYS = {"type": "array", "items": {"type": "integer"}, "minItems": 1, "maxItems": 1}
PARAMETERS = {"type": "object", "properties": {"city": {"type": "string", "enum": ["Oslo"]}, "days": DAYS}, "required": ["city", "days"]}
FUNCTION = {"name": "weather", "description": "Looks it up", "parameters": PARAMETERS}
TOOLS = [{"type": "function", "function": FUNCTION}]


def write_scripted(folder, name, template):
    """Any token that is not in the script begins it. Of a token's several successors, the first that the grammar allows is taken."""
    run("export", folder, "--model", "seeded:1")
    thoughts, call, end = SCRIPTS[name]
    script = [*thoughts, *call, end]
    phrases = [phrase for phrase in dict.fromkeys(script) if phrase not in CONTROLS]
    ids = {text: id for id, text in enumerate([f"<0x{byte:02X}>" for byte in range(256)] + CONTROLS + phrases)}
    embedding, head = np.zeros((2, len(ids), 32))
    embedding[:, 0], head[ids[script[0]], 0] = 1, 5
    for index, (text, successor) in enumerate(pairwise(script)):
        axis = 1 + list(dict.fromkeys(script)).index(text)
        # The last tag ends all calls, so it goes before the start of another.
        embedding[ids[text], axis], head[ids[successor], axis] = 1, 40 - (4 if successor == "</tool_call>" else index) / 2
    replace(folder / "model.safetensors", {"model.embed_tokens.weight": 300 * embedding, "lm_head.weight": head, "model.norm.weight": np.ones(32)})
    flags = {"special": True, "single_word": False, "lstrip": False, "rstrip": False, "normalized": False}
    files = {
        "config.json": json.loads((folder / "config.json").read_text()) | {"vocab_size": len(head), "max_position_embeddings": 16384},
        "tokenizer.json": {
            "model": {"type": "BPE", "vocab": ids, "merges": [], "byte_fallback": True},
            "added_tokens": [{"id": ids[text], "content": text, **flags} for text in CONTROLS],
        },
        "tokenizer_config.json": {"chat_template": template.read_text(), "eos_token": "<|eos|>"},
    }
    for file, content in files.items():
        (folder / file).write_text(json.dumps(content))
    return folder


@pytest.mark.parametrize("template", [template for template, (name, _) in TEMPLATES.items() if name == "inkling2"])
def test_inkling_calls_once_its_thoughts_are_spent(tmp_path, template):
    """Its thoughts and its calls begin and end with the same tokens, so a script would repeat either for ever if it were let."""
    name, path = TEMPLATES[template]
    with Swarm(write_scripted(tmp_path / name, name, path)) as swarm:
        gateway = swarm.up("--peers 1")
        tool = {"name": "weather", "description": "Looks it up", "input_schema": PARAMETERS}
        ask = lambda messages: gateway.anthropic.messages.create(
            model=name, messages=messages, tools=[tool], max_tokens=4000, extra_body={"temperature": 0},
            tool_choice={"type": "auto", "disable_parallel_tool_use": True}, thinking={"type": "enabled", "budget_tokens": 1024})
        thoughts, use = ask(QUESTION).content
        assert (set(thoughts.thinking.split()), use.name, use.input) == ({"Hm."}, "weather", ARGUMENTS)
        result = {"role": "user", "content": [{"type": "tool_result", "tool_use_id": use.id, "content": "Rain."}]}
        assert ask([*QUESTION, {"role": "assistant", "content": [thoughts, use]}, result]).stop_reason == "tool_use"


@pytest.mark.parametrize("template", [template for template, (name, _) in TEMPLATES.items() if name != "inkling2"])
def test_a_family_thinks_and_calls_through_every_api(tmp_path, template):
    name, path = TEMPLATES[template]
    with Swarm(write_scripted(tmp_path / name, name, path)) as swarm:
        gateway, expected = swarm.up("--peers 1"), ("Hm.", "weather", ARGUMENTS)
        options = {"tools": TOOLS, "temperature": 0, "chat_template_kwargs": {"enable_thinking": True}}
        chat = lambda messages: gateway.openai.chat.completions.create(model=name, messages=messages, max_tokens=60, extra_body=options).choices[0]
        choice = chat(QUESTION)
        [call] = choice.message.tool_calls
        assert (choice.message.reasoning_content, call.function.name, json.loads(call.function.arguments)) == expected
        assert (choice.message.content, choice.finish_reason) == (None, "tool_calls")

        tool = {"name": "weather", "description": "Looks it up", "input_schema": PARAMETERS}
        with gateway.anthropic.messages.stream(model=name, messages=QUESTION, tools=[tool], max_tokens=2000, extra_body={"temperature": 0},
                                               thinking={"type": "enabled", "budget_tokens": 1024}) as stream:
            thoughts, use = stream.get_final_message().content
        assert (thoughts.thinking, use.name, use.input) == expected

        thoughts, use = gateway.openai.responses.create(model=name, input=QUESTION, tools=[{"type": "function", **FUNCTION}], temperature=0,
                                                        reasoning={"effort": "high"}, store=False).output
        assert (thoughts.content[0].text, use.name, json.loads(use.arguments)) == expected

        body = {"model": name, "messages": QUESTION, "tools": TOOLS, "think": True, "stream": False, "options": {"temperature": 0}}
        message = json.load(request(f"{gateway.url}/api/chat", "POST", body))["message"]
        [use] = (call["function"] for call in message["tool_calls"])
        assert (message["thinking"], use["name"], use["arguments"]) == expected

        turn = {"role": "assistant", "content": "Wait.", "tool_calls": [call.model_dump()]}
        history = [*QUESTION, turn, {"role": "tool", "tool_call_id": call.id, "content": "Rain."}]
        alone = reference(history, 60, swarm.model, **options)
        assert chat(history).digest == alone["digest"]
        spelling = {id: text for text, id in json.loads((swarm.model / "tokenizer.json").read_text())["model"]["vocab"].items()}
        prompt = "".join(chr(id) if id < 256 else spelling[id] for id in alone["prompt"])
        written = "".join(SCRIPTS[name][1]).replace(LINE_BREAK, "\n")
        assert max(prompt.index("Wait."), prompt.index(written)) < prompt.rindex("Rain.")


def test_deepseek_v4_sees_its_earlier_thoughts_only_where_it_has_tools(tmp_path):
    template = (Path(__file__).parent.parent / "crates/model/src/family/deepseek_v4.jinja").read_text()
    folder = write_talker(tmp_path / "deepseek", template)
    prompt = lambda messages, **options: bytes(reference(messages, 1, folder, chat_template_kwargs={"thinking": True}, **options)["prompt"])
    answered = [*QUESTION, {"role": "assistant", "reasoning_content": "Easy.", "content": "No."}, *QUESTION]
    call = {"id": "1", "type": "function", "function": {"name": "weather", "arguments": json.dumps(ARGUMENTS)}}
    called = [*answered, {"role": "assistant", "reasoning_content": "Hm.", "tool_calls": [call]}, {"role": "tool", "tool_call_id": "1", "content": "Rain."}]
    before, after = prompt(answered, tools=TOOLS), prompt(called, tools=TOOLS)
    assert b"<think>Easy.</think>No." in before and after.startswith(before + b"Hm.</think>")
    assert after.count(b"Looks it up") == 1
    assert b"Easy." not in prompt(answered)
