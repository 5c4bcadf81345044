"""An answer that is certain to follow a schema, here through the Responses API."""

import os

from openai import OpenAI
from pydantic import BaseModel, Field

client = OpenAI(base_url=os.environ.get("GATEWAY", "http://127.0.0.1:8080") + "/v1", api_key="unused")
model = client.models.list().data[0].id


class Person(BaseModel):
    name: str = Field(max_length=30)
    age: int = Field(ge=0, le=120)


# The schema constrains the answer but is not shown to the model, so the prompt should say what is wanted.
question = "Alice is 31 years old. Give her name and age as JSON."
print(repr(client.responses.parse(model=model, input=question, text_format=Person, temperature=0).output_parsed))
