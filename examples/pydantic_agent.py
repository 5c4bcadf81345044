"""Pydantic AI."""

import os

from openai import OpenAI
from pydantic_ai import Agent

os.environ.update(OPENAI_BASE_URL=os.environ.get("GATEWAY", "http://127.0.0.1:8080") + "/v1", OPENAI_API_KEY="unused")
agent = Agent(f"openai:{OpenAI().models.list().data[0].id}")


@agent.tool_plain
def read_secret(room: str) -> str:
    """The secret that is kept in a room."""
    return f"The {room} holds lantern-7431."


print(agent.run_sync("What is the secret of the attic?").output)
