"""Chats with tools, thoughts and each effort have the prompts of transformers, in templates with each family's habits.

The templates are made up. Where a family lacks an effort, the right prompt is transformers' for the nearest that it has.
"""

import pytest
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


@pytest.mark.parametrize("thinking", [True, False])
def test_deepseek_v4_is_shown_its_calls_in_its_own_markup(tmp_path, thinking):
    model = write_model(tmp_path, DEEPSEEK)
    assert shown(model, [AGENT | {"chat_template_kwargs": {"thinking": thinking}}]) == [spell(theirs(model, **AGENT, thinking=thinking))]
