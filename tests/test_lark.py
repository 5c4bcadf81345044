"""A custom tool's input follows its Lark grammar, or the request fails. A valid input is unchanged."""

import json

import actor
import pytest
from harness import Swarm

PATCH = '*** Begin\n*** Add: a/é.py\n+print("a\\n")\n+\n*** End\n'
PATCHES = r"""
// As Codex writes its own.
start: "*** Begin" LF hunk+ "*** end"i [LF]
?hunk: "*** Delete: " path LF
     | "*** Add: " path LF line+ -> add
path: /[\w.]+/ (/\// /[\w.]+/)*
line: ("+" | "-") /(.*)/ LF

%import common.LF
"""
NESTED = 'start: (/[^()]+/ | "(" start ")")*'


@pytest.fixture(scope="module")
def patcher(tmp_path_factory):
    """It wants to call `exec` with PATCH."""
    with pytest.MonkeyPatch.context() as patch:
        opening, _, closing = actor.SCRIPTS["exec"]
        patch.setattr(actor, "SCRIPTS", {"greet": ["Hello"], "exec": [opening, json.dumps({"input": PATCH}), closing]})
        folder = actor.write_actor(tmp_path_factory.mktemp("patcher") / "actor", blocks=1)
    with Swarm(folder) as swarm:
        swarm.serve("0..1")
        yield swarm.gateway()


def ask(gateway, lark, **fields):
    tool = {"type": "custom", "name": "exec", "format": {"type": "grammar", "syntax": "lark", "definition": lark}}
    answer = json.load(gateway.post("responses", input="Hello", tools=[tool], max_output_tokens=200, temperature=0, **fields))
    return answer["error"]["code"] if answer.get("error") else answer["output"][0]["input"]


@pytest.mark.parametrize("lark", [PATCHES, NESTED, 'start: /\\S+/+\n%ignore /\\s+/'])
def test_a_valid_input_is_unchanged(patcher, lark):
    assert ask(patcher, lark) == PATCH


@pytest.mark.parametrize("lark", ['start: "(" start ")" | "x"', 'start: /[^()]+/ "(" /[^()]+/ ")" /[^()]+/ "(" start?'])
def test_an_input_that_breaks_a_grammar_which_recurs_is_an_error(patcher, lark):
    assert ask(patcher, lark) == "schema_not_followed"


def test_a_grammar_that_does_not_recur_leads_the_model(talker):
    bias = {ord("n"): 100, ord("\\"): 60}
    lark = 'start: line "end"\nline: "b" /[a-c"]*/ LF\n%import common.LF'
    assert ask(talker, lark, tool_choice="required", parallel_tool_calls=False, logit_bias=bias) == "b\nend"


@pytest.mark.parametrize("lark", ['start: /[^\\sE]+/+ "End"\n%ignore /\\s+/', r"start: /[^<]+/ | /\<b\>/"])
def test_ignored_space_may_end_an_input(patcher, lark):
    assert ask(patcher, lark) == PATCH


def test_a_grammar_with_many_classes_of_letters_is_checked_at_the_end(patcher):
    words = 'start: ' + "part? " * 45 + 'END\npart: /\\W+/ /\\w+/\nEND: '
    assert ask(patcher, words + '"\\n"') == PATCH
    assert ask(patcher, words + '"!"') == "schema_not_followed"


def test_an_escaped_angle_is_a_letter(talker):
    assert ask(talker, r"start: /\<b\>/", tool_choice="required", parallel_tool_calls=False, logit_bias={ord('"'): 100}) == "<b>"
