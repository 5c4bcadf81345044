"""For random schemas and vocabularies, a valid answer is unchanged, and an invalid one never passes for valid.

Python's `json` and `jsonschema` say which is which. The tokens are random pieces of the answers, so they span signs, digits and line breaks.
"""

import json
import os
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest
from harness import Swarm
from jsonschema import Draft202012Validator
from scripted import END, JSON_CALL, MARKS, TAG_CALL, Scripted, in_json, tool
from spellings import Draw

SCHEMAS, WORDS = 20, 500
STRING_OR_NUMBER = re.compile(r'"(?:[^"\\]|\\.)*"|(-?[0-9][0-9.eE+-]*)')
# Where it is overruled or off its script, the model leans towards these. A token of its script leads any other by more.
WAYS_OUT, LEANING = ['"', "}", "]", ",", "\n</parameter>\n"], 4


def with_points_moved(draw, text):
    """The same JSON, in which some numbers have an unusual exponent."""

    def moved(match):
        exponent = draw.randint(-5, 5)
        return f"{Decimal(match[1]).scaleb(-exponent):f}e{exponent}" if match[1] and draw.random() < 0.4 else match[0]

    return STRING_OR_NUMBER.sub(moved, text)


def as_format(draw, value, _):
    return with_points_moved(draw, draw.spell(value)) + draw.choice(["", "\n", "\n\n", " \r\n"])


def as_json_call(draw, value, _):
    return in_json("f", with_points_moved(draw, draw.spell(value)))


def as_call_in_tags(draw, value, validator):
    """`None` if tags cannot tell it from another value."""
    tags = draw.in_tags(value, validator)
    arguments = "".join(f"<parameter={key}>\n{text}\n</parameter>\n" for key, text, _ in tags or [])
    return None if tags is None else f"<tool_call>\n<function=f>\n{arguments}</function>\n</tool_call>"


def draw_cases(draw, write):
    cases = []
    while len({id(validator) for validator, *_ in cases}) < SCHEMAS:
        validator = Draft202012Validator(schema := draw.root())
        values = [draw.value(schema, validator) for _ in range(2)] + [draw.guess(schema, validator) for _ in range(3)]
        # A strict tool may not count its optional keys.
        if any(map(validator.is_valid, values)) and not re.search("m..Properties", json.dumps(schema)):
            cases += [(validator, value, text) for value in values if (text := write(draw, value, validator))]
    return cases


def draw_words(draw, texts):
    pieces = [piece for text in texts for piece in re.split("|".join(MARKS), text) if len(piece) > 1]
    words = {"\n</parameter>\n", *(piece[-draw.randint(2, 5) :] for piece in pieces)}
    for piece in draw.choices(pieces, map(len, pieces), k=WORDS):
        start = draw.randrange(len(piece) - 1)
        words.add(piece[start : start + draw.randint(2, 6)])
    # As in trained vocabularies, none both ends a number and begins another.
    return sorted(word for word in words if not re.search("(?s)[0-9][^0-9.eE+-].*[0-9-]", word))


@pytest.mark.parametrize("write, call", [(as_format, JSON_CALL), (as_json_call, JSON_CALL), (as_call_in_tags, TAG_CALL)], ids=["format", "json", "tags"])
def test_a_valid_answer_is_unchanged_and_an_invalid_one_never_passes(tmp_path, write, call):
    draw = Draw(f"{write.__name__} {os.environ.get('REDRAW', '')}")
    cases = draw_cases(draw, write)
    model = Scripted(tmp_path / "model", draw_words(draw, [text for *_, text in cases]), call)
    bias = {model.ids(text)[0]: LEANING for text in WAYS_OUT}

    def outcome(case):
        validator, value, text = case
        asked = {"tools": [tool("f", validator.schema, strict=True)], "tool_choice": "required", "parallel_tool_calls": False}
        if write is as_format:
            asked = {"response_format": {"type": "json_schema", "schema": validator.schema}}
        choice = model.chat(text, afterwards=(END, "\n</parameter>\n" if call == TAG_CALL else '"'), logit_bias=bias, max_tokens=len(model.ids(text)) + 80, **asked)
        told = f"{[model.spell([id]) for id in model.ids(text)]} gave {choice} under {json.dumps(validator.schema)}"
        # The library refuses a schema for a part that no value follows, though others do.
        if "Unsatisfiable" in choice.get("error", {}).get("message", ""):
            return "refused"
        if "error" in choice or choice["finish_reason"] == "length":
            assert not validator.is_valid(value) and ("error" not in choice or choice["error"]["code"] == "schema_not_followed"), told
            return "stopped"
        message, spelt = choice["message"], model.spell(choice["token_ids"])
        given = message["content"] if write is as_format else message["tool_calls"][0]["function"]["arguments"]
        assert validator.is_valid(json.loads(given)) and (write is as_call_in_tags or given.strip() in spelt), told
        if not validator.is_valid(value):
            assert choice.get("overruled_tokens"), told
            return "led"
        assert json.loads(given) == value and spelt.rstrip() == text.rstrip() and "overruled_tokens" not in choice, told
        return "kept"

    with Swarm(model.folder) as swarm, ThreadPoolExecutor(2) as pool:
        swarm.serve("0..1")
        model.gateway = swarm.gateway()
        counts = Counter(pool.map(outcome, cases))
    print(counts)
    assert counts["kept"] >= SCHEMAS / 2 and counts["led"] > 0 and counts["refused"] < len(cases) / 3
