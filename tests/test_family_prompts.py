"""Chats with tools, thoughts and each effort have the prompts of transformers, in templates with each family's habits.

The templates are made up. Where a family lacks an effort, the right prompt is transformers' for the nearest that it has.
"""

import subprocess
from pathlib import Path

import pytest
from harness import Swarm, reference
from talker import CONTROL_TOKENS, write_talker
from test_prompts import ASK, TOOLS, call, ours, result, said, spell, theirs

# DeepSeek V4 writes a blank line in a call that has no arguments, and with tools sees all its thoughts.
DEEPSEEK = """\
{{- bos_token }}{% for tool in tools or [] %}{{ tool.function | tojson }}{% endfor %}
{%- for m in messages %}
  {%- if m.role != 'assistant' %}[User]{{ '<tool_result>' ~ m.content ~ '</tool_result>' if m.role == 'tool' else m.content }}
  {%- else %}[Assistant]{{ '<think>' ~ m.reasoning_content if thinking and tools }}</think>{{ m.content }}
    {%- for call in m.tool_calls %}{{ '\\n\\n<tool_calls>\\n' if loop.first }}<invoke name="{{ call.function.name }}">{{ '\\n' }}
      {%- for key, value in call.function.arguments.items() %}{{ '\\n' if not loop.first }}<parameter name="{{ key }}" string="
        {{- 'true">' ~ value if value is string else 'false">' ~ value | tojson }}</parameter>
      {%- endfor %}{{ '\\n</invoke>\\n' }}{{ '</tool_calls>' if loop.last }}
    {%- endfor %}<|end|>
  {%- endif %}
{%- endfor %}
{%- if add_generation_prompt %}[Assistant]{{ '<think>' if thinking else '</think>' }}{% endif %}"""

CALLS = [call("call00001", city="Oslo"), call("call00002", "tide")]
RESULTS = [result("call00001", "Wet", name="weather"), result("call00002", "Low", name="tide")]
AGENT = {"messages": [ASK, said("assistant", "", reasoning_content="Hm", tool_calls=CALLS), *RESULTS], "tools": TOOLS}


def write_model(folder, template):
    return write_talker(folder / "model", template, CONTROL_TOKENS)


def shown(model, chats):
    return [*map(spell, ours(model, chats))]


def refusal(model, chat):
    with pytest.raises(subprocess.CalledProcessError) as failure:
        ours(model, [chat])
    return (failure.value.stdout + failure.value.stderr).decode()


@pytest.mark.parametrize("thinking", [True, False])
def test_deepseek_v4_is_shown_its_calls_in_its_own_markup(tmp_path, thinking):
    model = write_model(tmp_path, DEEPSEEK)
    assert shown(model, [AGENT | {"chat_template_kwargs": {"thinking": thinking}}]) == [spell(theirs(model, **AGENT, thinking=thinking))]


EFFORTS = ["none", "minimal", "low", "medium", "high", "xhigh", "max"]
TURNS = """\
{{ tools | tojson if tools }}{% for m in messages %}[{{ m.role }}]{{ '<think>' ~ m.reasoning_content ~ '</think>' if m.reasoning_content }}{{ m.content }}
{%- for call in m.tool_calls %}<|call|>{{ call.function | tojson }};{% endfor %}<|end|>{% endfor %}
{%- if add_generation_prompt %}[assistant]{% endif %}"""
SWITCH = "{{ '<think></think>' if add_generation_prompt and enable_thinking is false }}"
# Each template, and the effort that it has for each of those.
FAMILIES = {
    "glm-5.2": (
        "{{ 'Effort: ' ~ ('High' if reasoning_effort == 'high' else 'Max') if enable_thinking is not false }}" + TURNS + SWITCH,
        "none high high high high max max",
    ),
    "glm-5.3": ("Effort: {{ (reasoning_effort if reasoning_effort in ['low', 'high'] else 'max') | capitalize }}" + TURNS, "low low low high high max max"),
    "qwen3.8": (
        "{{ {'low': 'Be quick.', 'medium': '', 'xhigh': 'Take care.'}[reasoning_effort | default('xhigh')] + '' if enable_thinking is not false }}" + TURNS + SWITCH,
        "none low low medium xhigh xhigh xhigh",
    ),
    "deepseek-v4": ("{{ {'high': 'Be thorough.', 'max': 'Spare nothing.'}.get(reasoning_effort, '') if thinking }}" + DEEPSEEK, "none low low low high max max"),
    "mistral-medium-3.5": (
        "{{ raise_exception('none or high') if reasoning_effort | default('none') not in ['none', 'high'] }}{{ reasoning_effort | default('none') }}" + TURNS,
        "none none high high high high high",
    ),
    "gpt-oss": ("Reasoning: {{ reasoning_effort | default('medium') }}" + TURNS, " ".join(EFFORTS)),
}


@pytest.mark.parametrize("name", FAMILIES)
def test_each_effort_gives_the_prompt_of_the_nearest_that_the_family_has(tmp_path, name):
    model, nearest = write_model(tmp_path, FAMILIES[name][0]), FAMILIES[name][1].split()
    for chat in [{"messages": [ASK]}, AGENT]:
        switches = [dict.fromkeys(["thinking", "enable_thinking"], effort != "none") for effort in EFFORTS]
        expected = [spell(theirs(model, **chat, **switch, reasoning_effort=effort)) for effort, switch in zip(nearest, switches)]
        assert shown(model, [chat | {"reasoning_effort": effort} for effort in EFFORTS]) == expected


def test_an_effort_that_nobody_knows_is_refused_where_it_would_pass_for_the_greatest(tmp_path):
    assert "`slight`; give one of low, high, max" in refusal(write_model(tmp_path, FAMILIES["glm-5.3"][0]), {"messages": [ASK], "reasoning_effort": "slight"})


def test_the_switch_works_where_a_template_has_only_efforts(tmp_path):
    inkling = (Path(__file__).parents[1] / "crates/chat/tests/fixtures/templates/inkling2.jinja").read_text()
    for name, template in [("inkling", inkling), ("mistral", FAMILIES["mistral-medium-3.5"][0])]:
        model = write_model(tmp_path / name, template)
        wishes = [{"enable_thinking": False, "reasoning_effort": "high"}, {"thinking": False}, {"enable_thinking": True}]
        expected = [spell(theirs(model, [ASK], reasoning_effort=effort)) for effort in ["none", "none", "high"]]
        assert shown(model, [{"messages": [ASK], "chat_template_kwargs": wish} for wish in wishes]) == expected


# Muse Glimmer writes the effort and the tools after every system message, and a first one of its own only if there is none.
MUSE = """\
{%- macro system(text) %}[system]{{ text }}{{ ' Reasoning strength: ' ~ reasoning_strength | default('high') ~ '.' if 'Reasoning strength' not in text }}
  {{- tools | tojson if tools }}<|end|>{% endmacro %}
{{- system('You are helpful.') if 'system' not in messages | map(attribute='role') | list }}
{%- for m in messages %}{{ ' to=self<|message|>' ~ m.reasoning_content if m.reasoning_content }}
  {{- system(m.content) if m.role == 'system' else '[' ~ m.role ~ ']' ~ m.content ~ '<|end|>' }}{% endfor %}"""


@pytest.mark.parametrize("tools", [{}, {"tools": TOOLS}])
@pytest.mark.parametrize("opening", [[], [said("system", "Rule.")]])
def test_a_late_system_message_adds_only_itself_to_muse_s_prompt(tmp_path, opening, tools):
    model, earlier = write_model(tmp_path, MUSE), [*opening, ASK, said("assistant", "Yes.")]
    expected = theirs(model, [*earlier, said("user", "Be brief."), ASK], **tools)
    assert shown(model, [{"messages": [*earlier, said("system", "Be brief."), ASK], **tools}]) == [spell(expected)]


def test_muse_is_told_of_a_change_of_effort_in_its_own_words_and_last(tmp_path):
    model, earlier = write_model(tmp_path, MUSE), [said("system", "Rule."), ASK, said("assistant", "Yes.")]
    change = {"type": "configuration_update", "reasoning": {"effort": "low"}}
    expected = theirs(model, [*earlier, said("user", "Reasoning strength: low."), ASK])
    with Swarm(model) as swarm:
        swarm.serve("0..8")
        response = swarm.gateway().openai.responses.create(model="model", input=[*earlier, change, ASK], max_output_tokens=16, temperature=0, store=False)
    assert response.digest == reference(expected, 16, model)["digest"]


@pytest.mark.parametrize("name, use", [("swapcase", ".swapcase()"), ("find", ".find('a', 1)"), ("wordwrap", " | wordwrap"), ("joiner", " ~ joiner()()")])
@pytest.mark.parametrize("place", ["m.content", "call.function"])
def test_a_template_that_we_cannot_run_is_refused_by_name_and_not_worked_around(tmp_path, name, use, place):
    uses = {"m.content": f"(m.content{use}) if m.role == 'system' else m.content", "call.function": f"(call.function.name{use}) ~ call.function"}
    model = write_model(tmp_path, TURNS.replace("{{ " + place, "{{ " + uses[place]))
    chat = AGENT | {"messages": [said("system", "Rule."), *AGENT["messages"]]}
    assert theirs(model, **chat) and name in refusal(model, chat)


@pytest.mark.parametrize("cut", ["rsplit(' /', 1)[0]", "split(' /')[0]", "partition(' /')[2]"])
def test_a_message_that_its_template_shortens_keeps_its_role(tmp_path, cut):
    model, messages = write_model(tmp_path, TURNS.replace("{{ m.content", "{{ m.content." + cut)), [said("system", "Rule. /terse"), said("user", "Hi /think")]
    assert shown(model, [{"messages": messages}]) == [spell(theirs(model, messages))]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/chat-deepseek-v4-is-not-told-its-effort.md")
def test_deepseek_v4_from_a_folder_is_told_of_its_greatest_effort(tmp_path):
    model = write_model(tmp_path, (Path(__file__).parents[1] / "crates/model/src/family/deepseek_v4.jinja").read_text())
    low, greatest = shown(model, [{"messages": [ASK], "reasoning_effort": effort} for effort in ["low", "max"]])
    assert low != greatest
