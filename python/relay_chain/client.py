"""Arrays from a gateway: hidden states, log probabilities and embeddings."""

from __future__ import annotations

import contextlib
import http.client
import io
import json
import os
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any, Literal, Union, overload

import numpy as np
from numpy.typing import NDArray

from . import caveats, verifying
from .arguments import (
    CHAT_OPTIONS,
    LIMITS,
    PROMPT_OPTIONS,
    Options,
    RelayError,
    for_json,
    from_either_end,
    integers,
    ordered,
    plain,
    refuse,
    refuse_all_but,
    refuse_ignored,
    refuse_sampling,
    take,
)
from .interventions import Intervention
from .proxies import opener_for

Prompt = Union[str, Iterable[int], Iterable[Mapping[str, Any]]]
Array = NDArray[np.float32]

# A gateway gives one request 256 MiB, and holds a verified one's hidden states twice. More take another pass.
STATE_BYTES_AT_ONCE = 120 << 20
DEFAULT_TOKENS = 64


class Client:
    """A connection to `relay gateway` or `relay up`.

    A prompt is a text, a list of token ids, or a list of chat messages such as {"role": "user", "content": "Hi"}.
    Any further keyword argument goes into the request as it is, such as `verify=True` or `temperature=0`.
    One that cannot be obeyed raises a `RelayError` that names it.
    `interventions=[Add(…), Replace(…)]` steers or patches the model for any method that runs it.
    For chats, streaming and tools, use the `openai` or `anthropic` package with the same address.
    """

    def __init__(self, url: str = "http://127.0.0.1:8080", api_key: str | None = None) -> None:
        self.url = url.rstrip("/").removesuffix("/v1")
        self.api_key = api_key or os.environ.get("RELAY_API_KEY")

    @property
    def model(self) -> dict[str, Any]:
        """The swarm's model: its `id`, `blocks`, `width`, `vocabulary` and `context_length`. It is asked for each time, since a gateway may come back with another."""
        return dict(self._json("/v1/models")["data"][0])

    def tokenize(self, prompt: Prompt, **options: Any) -> list[int]:
        """The token ids that the model sees for `prompt`."""
        refuse_sampling(options)
        refuse(options, ["return_token_strs"], "say `with_pieces=True`")
        # No peer has a part in it.
        options.pop("verify", None)
        if isinstance(prompt, str):
            refuse(options, CHAT_OPTIONS, "this needs a prompt of chat messages")
            return list(self._json("/tokenize", prompt=prompt, **options)["tokens"])
        items = ordered(prompt, "prompt")
        if items and isinstance(items[0], dict):
            return list(self._json("/tokenize", messages=items, **options)["tokens"])
        if items and isinstance(items[0], (str, list)):
            raise TypeError("`prompt`: give one prompt at a time, not a list of them")
        refuse_all_but(options, [], "token ids are taken as they are")
        return integers(items, "prompt")

    def detokenize(self, tokens: Iterable[int], *, model: str | None = None) -> str:
        """The text of `tokens`, with control tokens spelt out."""
        return str(self._json("/detokenize", tokens=integers(tokens, "tokens"), model=model)["prompt"])

    @overload
    def generate(self, prompt: Prompt, max_tokens: int | None = ..., *, n: Literal[1] = ..., **options: Any) -> str: ...

    @overload
    def generate(self, prompt: Prompt, max_tokens: int | None = ..., *, n: int, **options: Any) -> str | list[str]: ...

    def generate(self, prompt: Prompt, max_tokens: Any = ..., **options: Any) -> str | list[str]:
        """The text that follows `prompt`, or a list of `n` texts if `n` is over 1.

        It has at most 64 tokens, unless `max_tokens` or another name for it, such as `max_new_tokens`, says otherwise.
        `max_tokens=None` sets no limit, and a text that is cut all the same gives a `CutWarning`.
        After chat messages the text is the answer, without the model's thoughts.
        """
        refuse(options, ["functions", "logprobs", "stream", "tools"], "generate() returns only text; use the `openai` package")
        if max_tokens not in (..., None):
            options["max_tokens"] = max_tokens
        elif all(options.get(name) is None for name in LIMITS):
            options |= {"n_predict": -1} if max_tokens is None else {"max_tokens": DEFAULT_TOKENS}
        texts = self._complete(prompt, options)
        return texts if len(texts) > 1 else texts[0]

    def score(self, prompt: Prompt, **options: Any) -> Array:
        """The log probability of each token of `prompt` after those before it, as `[positions - 1]`."""
        return self._score([self._read(prompt, options)], options)[0]

    def score_endings(self, prompt: Prompt, endings: Iterable[str | Iterable[int]], **options: Any) -> Array:
        """The log probability of each of `endings` after `prompt`, as `[endings]`. The prompt is computed once."""
        how = take(dict(options), [*PROMPT_OPTIONS, "model"])
        tokens = self._read(prompt, options)
        if not tokens:
            raise RelayError("`prompt`: this model has no start token, so give at least one token for endings to follow", "bad_input")

        def ended(ending: str | Iterable[int]) -> list[int]:
            # Some tokenizers begin a text of its own with a space.
            whole = self.tokenize(prompt + ending, **how) if isinstance(prompt, str) and isinstance(ending, str) else []
            if whole[: len(tokens)] == tokens:
                return whole
            return tokens + self._tokenize_within_a_text(ending, how.get("model"))

        scores = self._score([ended(ending) for ending in ordered(endings, "endings")], options)
        return np.array([each[len(tokens) - 1 :].sum() for each in scores], dtype=np.float32)

    def embed(self, prompts: Iterable[Prompt], **options: Any) -> Array:
        """An embedding of length 1 for each prompt, as `[prompts, width]`. `pooling` is "mean" or "last"."""
        refuse_sampling(options)
        refuse(options, ["encoding_format"], "embed() returns an array")
        prompts, how = ordered(prompts, "prompts"), take(options, PROMPT_OPTIONS)
        model = options.get("model")
        inputs = [prompt if isinstance(prompt, str) and not how else self.tokenize(prompt, model=model, **how) for prompt in prompts]
        self._spell_interventions(options, None)
        data = self._json("/v1/embeddings", input=inputs, **options)["data"]
        return np.array([entry["embedding"] for entry in data], dtype=np.float32)

    def hidden_states(self, prompt: Prompt, blocks: int | Iterable[int] | None = None, **options: Any) -> Array:
        """The outputs of `blocks` for `prompt`, as `[blocks, positions, width]`. The default is all blocks.

        One block, given as a number, gives `[positions, width]`. Negative numbers count from the end. Block `b` is
        transformers' `hidden_states[b + 1]`. As there, the last block's output has passed the final norm;
        `final_norm=False` or `True` decides that for all blocks.
        """
        refuse_sampling(options)
        refuse(options, ["block"], "say `blocks`")
        model = self._model_of(options)
        tokens, count = self._read(prompt, options), model["blocks"]
        is_one = isinstance(plain(blocks), int)
        named = integers([blocks] if is_one else range(count) if blocks is None else blocks, "blocks")
        named = [from_either_end(block, count, "blocks", "block") for block in named]
        rising, parts = sorted(set(named)), []
        at_once = max(1, STATE_BYTES_AT_ONCE // max(1, 4 * len(tokens) * model["width"]))
        for first in range(0, len(rising), at_once):
            body = {"prompt": tokens, "blocks": rising[first : first + at_once], **options}
            parts.append(np.load(io.BytesIO(self._send("/v1/hidden_states", body))))
        states: Array = parts[0] if len(parts) == 1 else np.concatenate(parts)
        if named != rising:
            states = states[np.searchsorted(rising, named)]
        return states.squeeze(0) if is_one else states

    def _tokenize_within_a_text(self, ending: str | Iterable[int], model: str | None) -> list[int]:
        """Without the space that SentencePiece puts before a text's start."""
        tokenize = partial(self.tokenize, add_special_tokens=False, model=model)
        if isinstance(ending, str):
            start, whole = tokenize("\n"), tokenize("\n" + ending)
            if whole[: len(start)] == start:
                return whole[len(start) :]
        return tokenize(ending)

    def _model_of(self, options: Options) -> dict[str, Any]:
        """As `model`, for the one that `options` name. A gateway may serve several."""
        name = options.get("model")
        return dict(self._json(f"/v1/models/{urllib.parse.quote(name, safe='')}")) if name else self.model

    def _read(self, prompt: Prompt, options: Options) -> list[int]:
        """The tokens of `prompt`. It leaves `options` as a request for those needs them."""
        tokens = self.tokenize(prompt, model=options.get("model"), **take(options, PROMPT_OPTIONS))
        self._spell_interventions(options, len(tokens))
        return tokens

    def _spell_interventions(self, options: Options, prompt_length: int | None) -> None:
        if options.get("interventions") is not None:
            blocks = self._model_of(options)["blocks"]
            options["interventions"] = [
                item.as_json(blocks, prompt_length) if isinstance(item, Intervention) else item
                for item in ordered(options["interventions"], "interventions")
            ]

    def _score(self, prompts: list[list[int]], options: Options) -> list[Array]:
        refuse_sampling(options)
        refuse_all_but(options, ["interventions", "verify"], "a score is the model's own probability for the prompt")
        choices = self._json("/v1/completions", prompt=prompts, max_tokens=0, echo=True, logprobs=0, **options)["choices"]
        return [np.array(choice["logprobs"]["token_logprobs"][1:], dtype=np.float32) for choice in choices]

    def _complete(self, prompt: Prompt, options: Options) -> list[str]:
        items, how = prompt if isinstance(prompt, str) else ordered(prompt, "prompt"), take(dict(options), CHAT_OPTIONS)
        tokens = self._read(items, options)
        # An echo, or a prompt that opens no turn, asks for text that is no answer.
        if items and isinstance(items[0], dict) and not options.get("echo") and (
            how.get("add_generation_prompt") is not False or how.get("continue_final_message")
        ):
            choices = self._json("/v1/chat/completions", messages=items, **how, **options)["choices"]
            texts = [choice["message"]["content"] or "" for choice in choices]
        else:
            choices = self._json("/v1/completions", prompt=tokens, **options)["choices"]
            texts = [choice["text"] for choice in choices]
        limit = min((options[name] for name in ["max_tokens", *LIMITS] if options.get(name) is not None and options[name] >= 0), default=None)
        for choice in (choice for choice in choices if choice.get("finish_reason") == "length"):
            if limit is None:
                caveats.warn(f"choice {choice['index']} is cut short, since the context or the swarm's KV caches ended", caveats.CutWarning)
            # A chat's limit is only a cap, to the gateway.
            elif len(choice["token_ids"]) < limit:
                raise RelayError(f"the context or the swarm's KV caches ended before {limit} tokens", "context_length_exceeded")
        return texts

    def _json(self, path: str, **fields: Any) -> Any:
        answer = json.loads(self._send(path, fields or None))
        # A slow answer's header has gone out before its end, and so may name too few.
        caveats.warn_of(answer)
        return answer

    def _send(self, path: str, body: Options | None) -> bytes:
        if body and path.startswith("/v1/"):
            body = verifying.with_default(body)
        headers = {"Content-Type": "application/json"}
        if self.api_key:
            headers["Authorization"] = f"Bearer {self.api_key}"
        request = urllib.request.Request(self.url + path, json.dumps(body, default=for_json).encode() if body else None, headers)
        try:
            with opener_for(self.url).open(request) as response:
                refuse_ignored(response.headers.get("Ignored-Fields", ""))
                if response.headers.get_content_type() != "application/json":
                    verifying.warn_of(response.headers.get("Unverified-Blocks", ""))
                return bytes(response.read())
        except urllib.error.HTTPError as refusal:
            if refusal.headers.get_content_type() != "application/json":
                raise
            error = json.load(refusal)["error"]
            raise RelayError(error["message"], error["code"]) from None
        except http.client.IncompleteRead as cut:
            error = {"message": "the session failed before all of its answer had come", "code": "failed"}
            # A failure that comes after the status ends the body.
            with contextlib.suppress(ValueError, KeyError):
                error = json.loads(cut.partial[cut.partial.rindex(b'{"error"') :])["error"]
            raise RelayError(error["message"], error["code"]) from None
