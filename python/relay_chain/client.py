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

# Each block's hidden states take a session of their own. More at once would only crowd a small swarm.
BLOCKS_AT_ONCE = 4
# The options that say how a prompt becomes tokens.
PROMPT_OPTIONS = "add_special_tokens add_generation_prompt chat_template_kwargs continue_final_message reasoning_effort".split()


class RelayError(Exception):
    """The gateway refused a request, or could not finish it. `code` is one of those in docs/GATEWAY.md."""

    def __init__(self, message, code):
        super().__init__(message)
        self.code = code


def _take_prompt_options(options):
    return {name: options.pop(name) for name in PROMPT_OPTIONS if name in options}


class Client:
    """A connection to `relay gateway` or `relay up`.

    A prompt is a text, a list of token ids, or a list of chat messages such as {"role": "user", "content": "Hi"}.
    Any further keyword argument goes into the request as it is, such as `verify=True` or `temperature=0`.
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
        if isinstance(prompt, str):
            return self._json("/tokenize", prompt=prompt, **options)["tokens"]
        if len(prompt) and isinstance(prompt[0], dict):
            return self._json("/tokenize", messages=prompt, **options)["tokens"]
        return [int(token) for token in prompt]

    def detokenize(self, tokens):
        """The text of `tokens`, with control tokens spelt out."""
        return self._json("/detokenize", tokens=self.tokenize(tokens))["prompt"]

    def generate(self, prompt, max_tokens=64, **options):
        """The text that follows `prompt`."""
        return self._complete(prompt, max_tokens=max_tokens, **options)["text"]

    def score(self, prompt, **options):
        """The log probability of each token of `prompt` after those before it, as `[positions - 1]`."""
        choice = self._complete(prompt, max_tokens=0, echo=True, logprobs=0, **options)
        return np.array(choice["logprobs"]["token_logprobs"][1:], dtype=np.float32)

    def embed(self, prompts, **options):
        """An embedding of length 1 for each prompt, as `[prompts, width]`. `pooling` is "mean" or "last"."""
        if isinstance(prompts, str):
            raise TypeError("give a list of prompts")
        how = _take_prompt_options(options)
        inputs = [prompt if isinstance(prompt, str) and not how else self.tokenize(prompt, **how) for prompt in prompts]
        data = self._json("/v1/embeddings", input=inputs, **options)["data"]
        return np.array([entry["embedding"] for entry in data], dtype=np.float32)

    def hidden_states(self, prompt, blocks=None, **options):
        """The outputs of `blocks` for `prompt`, as `[blocks, positions, width]`. The default is all blocks.

        One block, given as a number, gives `[positions, width]`. Negative numbers count from the end. Block `b` is
        transformers' `hidden_states[b + 1]`. As there, the last block's output has passed the final norm;
        `final_norm=False` or `True` decides that for all blocks.
        """
        tokens, all_blocks = self.tokenize(prompt, **_take_prompt_options(options)), range(self.model["blocks"])

        def fetch(block):
            body = {"prompt": tokens, "block": all_blocks[block], **options}
            return np.load(io.BytesIO(self._send("/v1/hidden_states", body)))

        def fetch_if_room(block):
            try:
                return fetch(block)
            except RelayError as error:
                if error.code != "busy":
                    raise

        if isinstance(blocks, (int, np.integer)):
            return fetch(blocks)
        blocks = list(all_blocks if blocks is None else blocks)
        with ThreadPoolExecutor(BLOCKS_AT_ONCE) as pool:
            states = list(pool.map(fetch_if_room, blocks))
        # What was crowded out by our own requests is fetched alone.
        return np.stack([fetch(block) if state is None else state for block, state in zip(blocks, states)])

    def _complete(self, prompt, **fields):
        tokens = self.tokenize(prompt, **_take_prompt_options(fields))
        return self._json("/v1/completions", prompt=tokens, **fields)["choices"][0]

    def _json(self, path, **fields):
        return json.loads(self._send(path, fields or None))

    def _send(self, path, body):
        headers = {"Content-Type": "application/json"}
        if self.api_key:
            headers["Authorization"] = f"Bearer {self.api_key}"
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), headers)
        try:
            with urllib.request.urlopen(request) as response:
                return response.read()
        except urllib.error.HTTPError as refusal:
            if refusal.headers.get_content_type() != "application/json":
                raise
            error = json.load(refusal)["error"]
            raise RelayError(error["message"], error["code"]) from None
        except http.client.IncompleteRead:
            raise RelayError("the session failed before all of its answer had come", "failed") from None
