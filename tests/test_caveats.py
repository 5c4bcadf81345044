"""What a caller must know before it trusts an answer is in what its library gives it."""

import subprocess
import warnings

import ollama
import pytest
from harness import ENVIRONMENT, RELAY
from relay_chain import OverruledWarning, read_batch, write_batch
from test_steered_numbers import INTEGER, STEADY, as_format, asking, counter, with_field  # noqa: F401

# ruff: noqa: F811

CASES = pytest.mark.parametrize("script, is_overruled", [("fraction", True), ("millions", False)])


def chat(script):
    return {"model": "", "messages": asking(script), "response_format": as_format(INTEGER), **STEADY}


@CASES
def test_a_chat_that_openai_s_library_has_put_together(counter, script, is_overruled):
    whole = counter.openai.chat.completions.with_raw_response.create(model="", messages=[], extra_body=chat(script)).parse().choices[0]
    with counter.openai.chat.completions.stream(model="", messages=[], extra_body=chat(script)) as stream:
        message = stream.get_final_completion().choices[0].message.to_dict()
    assert message.get("overruled_tokens") == whole.to_dict().get("overruled_tokens") and ("overruled_tokens" in message) == is_overruled
    assert message["content"] == whole.message.content
    again = counter.post("chat/completions", messages=[*asking(script), message, *asking(script)], max_tokens=1)
    assert again.status == 200 and "overruled" not in again.headers.get("ignored-fields", "")


@CASES
def test_a_message_that_anthropic_s_library_has_put_together(counter, script, is_overruled):
    asked = {"model": "", "messages": asking(script), "max_tokens": 200, "extra_body": {"output_config": {"format": as_format(INTEGER)}, **STEADY}}
    with counter.anthropic.messages.stream(**asked) as stream:
        details = stream.get_final_message().to_dict()["usage"].get("output_tokens_details") or {}
    assert details.get("overruled_tokens") == counter.anthropic.messages.create(**asked).to_dict().get("overruled_tokens")
    assert ("overruled_tokens" in details) == is_overruled


@CASES
def test_a_batch(counter, tmp_path, script, is_overruled):
    write_batch(tmp_path / "in", {"first": chat(script), "second": chat("millions")})
    command = [RELAY, "batch", "in", "out", "--quiet", "--gateway", counter.url]
    said = subprocess.run(command, env=ENVIRONMENT, cwd=tmp_path, text=True, capture_output=True, check=True).stderr
    assert ("overruled the model in 1 answer" in said) == is_overruled
    with warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        read_batch(tmp_path / "out")
    assert [str(it.message).split(":")[0] for it in warned if it.category is OverruledWarning] == ["`first`"] * is_overruled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/ollama-s-library-drops-caveats.md")
def test_a_chat_through_ollama_s_library(counter):
    answer = ollama.Client(counter.url).chat(counter.openai.models.list().data[0].id, asking("fraction"), format=with_field(INTEGER), options={"temperature": 0})
    assert "overruled" in str(answer.model_dump())
