"""What a waiting stream sends to keep its caller from timing out does not change its answer."""

import pydantic
from harness import Swarm


class Report(pydantic.BaseModel):
    city: str


def test_anthropic_s_library_gets_a_call_under_a_format_after_a_long_prompt(talker_folder):
    tool = {"name": "look_up", "input_schema": {"type": "object", "properties": {}, "additionalProperties": False}}
    with Swarm(talker_folder) as swarm:
        swarm.serve("0..8", "--position-ms 4")
        with swarm.gateway().anthropic.messages.stream(
            model="", max_tokens=200, messages=[{"role": "user", "content": "é" * 150}], tools=[tool], tool_choice={"type": "any"},
            output_format=Report, extra_body={"temperature": 0},
        ) as stream:
            wait, *rest = stream.get_final_message().content
    assert (wait.type, wait.thinking) == ("thinking", "") and {block.type for block in rest} == {"tool_use"}
