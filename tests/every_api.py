"""Asks the gateway at a URL through every API's stock client, and prints which blocks each was told were unverified.

It is a program, so that it can run in the gateway's network namespace.
"""

import json
import os
import subprocess
import sys
import tempfile
import urllib.request
import warnings

import anthropic
import ollama
import openai
import pytest
import relay_chain
from harness import RELAY

FIELD, HEADER = "unverified_blocks", "unverified-blocks"
HI = [{"role": "user", "content": "Hi"}]


def by_openai(url):
    client, ask = openai.OpenAI(base_url=f"{url}/v1", api_key="unused", max_retries=0), {"model": "", "temperature": 0}
    yield "completion", client.completions.create(prompt="Hi", max_tokens=2, n=2, **ask)
    yield "streamed completion", [*client.completions.create(prompt="Hi", max_tokens=2, stream=True, **ask)][-1]
    yield "scores", client.completions.create(prompt="Hi you", max_tokens=0, echo=True, logprobs=0, **ask)
    yield "chat", client.chat.completions.create(messages=HI, logprobs=True, **ask)
    with client.chat.completions.stream(messages=HI, **ask) as stream:
        yield "streamed chat", [event.chunk for event in stream if event.type == "chunk"][-1]
        yield "chat that was put together", stream.get_final_completion().choices[0].message
    yield "response", (response := client.responses.create(input="Hi", **ask))
    yield "stored response", client.responses.retrieve(response.id)
    with client.responses.stream(input="Hi", **ask) as stream:
        yield "streamed response", stream.get_final_response()
    yield "embeddings", client.embeddings.create(input=["Hi", "you"], model="")


def by_anthropic(url):
    client = anthropic.Anthropic(base_url=url, api_key="unused", max_retries=0)
    ask = {"model": "", "messages": HI, "max_tokens": 9}
    yield "message", client.messages.create(**ask)
    with client.messages.stream(**ask) as stream:
        yield "streamed message", [event for event in stream if event.type == "message_delta"][-1]
        yield "message that was put together", stream.get_final_message().usage.output_tokens_details


def post(url, **body):
    return urllib.request.urlopen(url, json.dumps(body).encode())


def check_our_own_client(url):
    client = relay_chain.Client(url)
    for ask in [client.generate, client.score, client.hidden_states, lambda text: client.embed([text])]:
        with pytest.warns(relay_chain.UnverifiedWarning) as caught:
            ask("Hi you")
        assert any("blocks 4..8" in str(warning.message) for warning in caught)
    os.environ["RELAY_VERIFY"] = "0"
    warnings.simplefilter("error", relay_chain.UnverifiedWarning)
    client.score("Hi you")


def check_a_batch(url):
    with tempfile.TemporaryDirectory() as folder:
        relay_chain.write_batch(f"{folder}/in", {"hi": {"messages": HI}})
        said = subprocess.run([RELAY, "batch", "in", "out", "--gateway", url], cwd=folder, text=True, capture_output=True, check=True)
        assert "not verified in 1 answer" in said.stderr
        with pytest.warns(relay_chain.UnverifiedWarning, match="`hi`: blocks 4..8"):
            relay_chain.read_batch(f"{folder}/out")


def main(url):
    check_a_batch(url)
    check_our_own_client(url)
    told = {name: getattr(answer, FIELD, None) for name, answer in [*by_openai(url), *by_anthropic(url)]}
    # Ollama's client drops the fields that it does not know, so it only has to accept them.
    client = ollama.Client(url)
    model = client.list().models[0].model
    assert client.chat(model, HI).done and [*client.generate(model, "Hi", stream=True)][-1].done
    for path, question in [("chat", {"messages": HI}), ("generate", {"prompt": "Hi"})]:
        for stream in (False, True):
            last = post(f"{url}/api/{path}", stream=stream, **question).readlines()[-1]
            told[f"Ollama's {path}, {stream=}"] = json.loads(last).get(FIELD)
    told["header"] = post(f"{url}/v1/chat/completions", messages=HI).headers[HEADER]
    for block in (3, 5):
        told[f"block {block}"] = post(f"{url}/v1/hidden_states", prompt="Hi", block=block).headers[HEADER]
    print(json.dumps(told))


if __name__ == "__main__":
    main(sys.argv[1])
