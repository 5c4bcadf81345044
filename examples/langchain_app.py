"""LangChain: a search by embeddings, a chat, and a tool call."""

import os

from langchain_core.tools import tool
from langchain_core.vectorstores import InMemoryVectorStore
from langchain_openai import ChatOpenAI, OpenAIEmbeddings
from openai import OpenAI

swarm = {"base_url": os.environ.get("GATEWAY", "http://127.0.0.1:8080") + "/v1", "api_key": "unused"}
swarm["model"] = OpenAI(**swarm).models.list().data[0].id

# Left to check the length, LangChain would send the token ids of OpenAI's tokenizer instead of text.
embeddings = OpenAIEmbeddings(**swarm, check_embedding_ctx_length=False)
notes = ["Lanternfish live in the deep sea.", "The capital of France is Paris.", "Rust is a programming language."]
question = "What is the capital of France?"
[note] = InMemoryVectorStore.from_texts(notes, embeddings).similarity_search(question, k=1)
print("Found:", note.page_content)

chat = ChatOpenAI(**swarm, temperature=0, max_tokens=60)
print(chat.invoke(f"{note.page_content} {question}").content)


@tool
def add(a: int, b: int) -> int:
    """Adds two numbers."""
    return a + b


[call] = chat.bind_tools([add], tool_choice="add").invoke("What is 2 + 3?").tool_calls
print(f"add({call['args']}) =", add.invoke(call["args"]))
