"""The OpenAI Agents SDK."""

import os

from agents import Agent, Runner, function_tool, set_tracing_disabled
from openai import OpenAI

os.environ.update(OPENAI_BASE_URL=os.environ.get("GATEWAY", "http://127.0.0.1:8080") + "/v1", OPENAI_API_KEY="unused")
set_tracing_disabled(True)  # Traces would go to OpenAI.


@function_tool
def read_secret(room: str) -> str:
    """The secret that is kept in a room."""
    return f"The {room} holds lantern-7431."


agent = Agent(name="Butler", model=OpenAI().models.list().data[0].id, tools=[read_secret])
result = Runner.run_sync(agent, "What is the secret of the attic?")
print(result.final_output)
print("responses:", *(response.response_id for response in result.raw_responses))
