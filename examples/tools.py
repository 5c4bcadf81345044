"""The model calls a function, and answers from its result."""

import json
import os

from openai import OpenAI

client = OpenAI(base_url=os.environ.get("GATEWAY", "http://127.0.0.1:8080") + "/v1", api_key="unused")
model = client.models.list().data[0].id


def temperature_in(city):
    return f"It is 14 degrees in {city}."


parameters = {"type": "object", "properties": {"city": {"enum": ["Oslo", "Paris", "Rome"]}}, "required": ["city"]}
function = {"name": "temperature_in", "description": "The temperature in a city", "parameters": parameters}
options = {"model": model, "tools": [{"type": "function", "function": function}], "temperature": 0, "max_tokens": 100}
messages = [{"role": "user", "content": "How warm is it in Paris?"}]

# A tiny model has to be told when to call. Leave tool_choice out, and a capable one decides for itself.
turn = client.chat.completions.create(messages=messages, tool_choice="required", parallel_tool_calls=False, **options)
messages.append(turn.choices[0].message)
for call in turn.choices[0].message.tool_calls:
    print(f"{call.function.name}({call.function.arguments})")
    result = temperature_in(**json.loads(call.function.arguments))
    messages.append({"role": "tool", "tool_call_id": call.id, "content": result})

print(client.chat.completions.create(messages=messages, tool_choice="none", **options).choices[0].message.content)
