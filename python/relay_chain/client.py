"""Arrays from a gateway: hidden states, log probabilities and embeddings."""

import http.client
import io
import json
import os
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property

import numpy as np

from . import verifying
from .arguments import (
    CHAT_OPTIONS,
    LIMITS,
    PROMPT_OPTIONS,
    RelayError,
    integers,
    ordered,
    plain,
    refuse,
    refuse_all_but,
    refuse_ignored,
    refuse_sampling,
    take,
)

# Each block's hidden states take a session of their own. More at once would only crowd a small swarm.
BLOCKS_AT_ONCE = 4
DEFAULT_TOKENS = 64


class Client:
    """A connection to `relay gateway` or `relay up`.

    A prompt is a text, a list of token ids, or a list of chat messages such as {"role": "user", "content": "Hi"}.
    Any further keyword argument goes into the request as it is, such as `verify=True` or `temperature=0`.
    One that cannot be obeyed raises a `RelayError` that names it.
    For chats, streaming and tools, use the `openai` or `anthropic` package with the same address.
    """

    def __init__(self, url="http://127.0.0.1:8080", api_key=None):
        self.url = url.rstrip("/").removesuffix("/v1")
        self.api_key = api_key or os.environ.get("RELAY_API_KEY")

    @cached_property
    def model(self):
        """The swarm's model: its `id`, `blocks`, `width`, `vocabulary` and `context_length`."""
        return self._json("/v1/models")["data"][0]

    def tokenize(self, prompt, **options):
        """The token ids that the model sees for `prompt`."""
        refuse_sampling(options)
        refuse(options, ["return_token_strs"], "say `with_pieces=True`")
        # No peer has a part in it.
        options.pop("verify", None)
        if isinstance(prompt, str):
            refuse(options, CHAT_OPTIONS, "this needs a prompt of chat messages")
            return self._json("/tokenize", prompt=prompt, **options)["tokens"]
        prompt = ordered(prompt, "prompt")
        if prompt and isinstance(prompt[0], dict):
            return self._json("/tokenize", messages=prompt, **options)["tokens"]
        if prompt and isinstance(prompt[0], (str, list)):
            raise TypeError("`prompt`: give one prompt at a time, not a list of them")
        refuse_all_but(options, [], "token ids are taken as they are")
        return integers(prompt, "prompt")

    def detokenize(self, tokens):
        """The text of `tokens`, with control tokens spelt out."""
        return self._json("/detokenize", tokens=integers(tokens, "tokens"))["prompt"]

    def generate(self, prompt, max_tokens=..., **options):
        """The text that follows `prompt`, or a list of `n` texts if `n` is over 1.

        It has at most 64 tokens, unless `max_tokens` or another name for it, such as `max_new_tokens`, says otherwise.
        `max_tokens=None` sets no limit.
        """
        refuse(options, ["logprobs", "stream"], "generate() returns only text; use the `openai` package")
        if max_tokens not in (..., None):
            options["max_tokens"] = max_tokens
        elif all(options.get(name) is None for name in LIMITS):
            options |= {"n_predict": -1} if max_tokens is None else {"max_tokens": DEFAULT_TOKENS}
        texts = [choice["text"] for choice in self._complete(prompt, **options)]
        return texts if len(texts) > 1 else texts[0]

    def score(self, prompt, **options):
        """The log probability of each token of `prompt` after those before it, as `[positions - 1]`."""
        refuse_sampling(options)
        refuse_all_but(options, [*PROMPT_OPTIONS, "verify"], "score() gives the model's own probabilities for the prompt")
        [choice] = self._complete(prompt, max_tokens=0, echo=True, logprobs=0, **options)
        return np.array(choice["logprobs"]["token_logprobs"][1:], dtype=np.float32)

    def embed(self, prompts, **options):
        """An embedding of length 1 for each prompt, as `[prompts, width]`. `pooling` is "mean" or "last"."""
        refuse_sampling(options)
        refuse(options, ["encoding_format"], "embed() returns an array")
        prompts, how = ordered(prompts, "prompts"), take(options, PROMPT_OPTIONS)
        inputs = [prompt if isinstance(prompt, str) and not how else self.tokenize(prompt, **how) for prompt in prompts]
        data = self._json("/v1/embeddings", input=inputs, **options)["data"]
        return np.array([entry["embedding"] for entry in data], dtype=np.float32)

    def hidden_states(self, prompt, blocks=None, **options):
        """The outputs of `blocks` for `prompt`, as `[blocks, positions, width]`. The default is all blocks.

        One block, given as a number, gives `[positions, width]`. Negative numbers count from the end. Block `b` is
        transformers' `hidden_states[b + 1]`. As there, the last block's output has passed the final norm;
        `final_norm=False` or `True` decides that for all blocks.
        """
        refuse_sampling(options)
        refuse(options, ["block"], "say `blocks`")
        tokens, all_blocks = self.tokenize(prompt, **take(options, PROMPT_OPTIONS)), range(self.model["blocks"])

        def fetch(block):
            if not -len(all_blocks) <= block < len(all_blocks):
                raise IndexError(f"`blocks`: the model has {len(all_blocks)} blocks, so there is no block {block}")
            body = {"prompt": tokens, "block": all_blocks[block], **options}
            return np.load(io.BytesIO(self._send("/v1/hidden_states", body)))

        def fetch_if_room(block):
            try:
                return fetch(block)
            except RelayError as error:
                if error.code != "busy":
                    raise

        if isinstance(plain(blocks), int):
            return fetch(*integers([blocks], "blocks"))
        blocks = integers(all_blocks if blocks is None else blocks, "blocks")
        with ThreadPoolExecutor(BLOCKS_AT_ONCE) as pool:
            states = list(pool.map(fetch_if_room, blocks))
        # What was crowded out by our own requests is fetched alone.
        return np.stack([fetch(block) if state is None else state for block, state in zip(blocks, states)])

    def _complete(self, prompt, **fields):
        tokens = self.tokenize(prompt, **take(fields, PROMPT_OPTIONS))
        return self._json("/v1/completions", prompt=tokens, **fields)["choices"]

    def _json(self, path, **fields):
        return json.loads(self._send(path, fields or None))

    def _send(self, path, body):
        if body and path.startswith("/v1/"):
            body = verifying.with_default(body)
        headers = {"Content-Type": "application/json"}
        if self.api_key:
            headers["Authorization"] = f"Bearer {self.api_key}"
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), headers)
        try:
            with urllib.request.urlopen(request) as response:
                refuse_ignored(response.headers.get("Ignored-Fields", ""))
                verifying.warn_of(response.headers.get("Unverified-Blocks", ""))
                return response.read()
        except urllib.error.HTTPError as refusal:
            if refusal.headers.get_content_type() != "application/json":
                raise
            error = json.load(refusal)["error"]
            raise RelayError(error["message"], error["code"]) from None
        except http.client.IncompleteRead:
            raise RelayError("the session failed before all of its answer had come", "failed") from None
