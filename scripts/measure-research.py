#!/usr/bin/env python3
"""Times a researcher's usual jobs on a swarm of one peer, in turn with transformers or llama-server on the same cores.

    pip install torch transformers accelerate 'lm-eval[api]'
    cargo build --release
    taskset -c 0-3 scripts/measure-research.py --llama-server PATH [TASK]…

evaluation  lm-evaluation-harness, 30 five-shot questions with four options    --model, against transformers
states      all hidden states of 512 tokens                                    --model, against transformers
choices     n=8 answers of 32 tokens to a prompt of 512                        SmolLM2-135M Q4_1, against llama-server
prompts     500 prompts of 16 tokens, 16 at a time, each answered with 16      SmolLM2-135M Q4_1, against llama-server

Each round has new prompts, the same for both sides. Neither side's time counts loading its model.
"""

import argparse
import contextlib
import functools
import json
import os
import random
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import checking
from checking import SMOLLM2, post
from relay_chain import Client

AT_ONCE = 16
# One side's run of a task, on the prompts that it draws.
Run = Callable[[random.Random], object]


class Sides:
    """Starts each server and loads each model when a task first needs it."""

    def __init__(self, args: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.args, self.stack, self.threads = args, stack, len(os.sched_getaffinity(0))

    def swarm(self, model: str | Path) -> str:
        up = checking.started(self.args.relay, "up", "--model", model, "--peers", 1, "--http", "127.0.0.1:0", until="ready")
        return str(self.stack.enter_context(up)["http"])

    @functools.cached_property
    def with_transformers(self) -> tuple[str, Any, str]:
        """Our gateway, the baseline's model, and what both are."""
        import torch
        import transformers

        torch.set_num_threads(self.threads)
        model = transformers.AutoModelForCausalLM.from_pretrained(self.args.model, dtype=self.args.dtype)
        names = f"{Path(self.args.model).name}, transformers {transformers.__version__} in {model.dtype}"
        return self.swarm(self.args.model), model, names

    @functools.cached_property
    def with_llama_server(self) -> tuple[str, str, str]:
        """Our gateway, the baseline's server, and what both are."""
        theirs = checking.start_llama_server(self.stack, self.args.llama_server, self.threads, AT_ONCE * 1024, AT_ONCE)
        return self.swarm(SMOLLM2), theirs, f"{SMOLLM2.name}, llama-server"


def tokens(draw: random.Random, count: int) -> list[int]:
    return draw.choices(range(1000, 40000), k=count)


def question(draw: random.Random) -> dict[str, Any]:
    """One in the form of MMLU's, and about as long."""
    crates, each, sold = draw.randrange(11, 99), draw.randrange(11, 99), draw.randrange(11, 99)
    options = [crates * each - sold + error for error in draw.sample([0, 10, -10, 2 * sold], 4)]
    text = (
        f"A grocer receives {crates} crates on Monday morning, and each of them holds exactly {each} apples. By the time the shop "
        f"closes she has sold {sold} of the apples, and none has been thrown away. Which of the following is the number of apples left?\n"
    )
    text += "".join(f"{letter}. {option} apples\n" for letter, option in zip("ABCD", options))
    return {"text": text + "Answer:", "answer": options.index(crates * each - sold)}


def evaluation(sides: Sides) -> tuple[Run, Run, str]:
    import lm_eval
    from lm_eval.models.huggingface import HFLM
    from lm_eval.models.openai_completions import LocalCompletionsAPI
    from lm_eval.tasks import TaskManager

    url, model, names = sides.with_transformers
    manager = TaskManager(include_defaults=False)

    def run(harnessed: Any, draw: random.Random) -> object:
        with tempfile.TemporaryDirectory() as folder:
            files = {split: f"{folder}/{split}.jsonl" for split in ("dev", "test")}
            for file, count in zip(files.values(), (5, 30)):
                Path(file).write_text("".join(json.dumps(question(draw)) + "\n" for _ in range(count)))
            task = {
                "task": "apples", "dataset_path": "json", "dataset_kwargs": {"data_files": files, "cache_dir": folder},
                "test_split": "test", "fewshot_split": "dev", "num_fewshot": 5, "fewshot_config": {"sampler": sides.args.shots},
                "output_type": "multiple_choice", "doc_to_text": "text", "doc_to_choice": list("ABCD"), "doc_to_target": "answer",
                "metric_list": [{"metric": "acc", "aggregation": "mean", "higher_is_better": True}],
            }
            return lm_eval.simple_evaluate(harnessed, tasks=[task], task_manager=manager, bootstrap_iters=0)

    ours = LocalCompletionsAPI(base_url=f"{url}/v1/completions", tokenizer=sides.args.model, tokenizer_backend="huggingface", batch_size=8)
    return functools.partial(run, ours), functools.partial(run, HFLM(model, tokenizer=sides.args.model, batch_size=1)), names


def states(sides: Sides) -> tuple[Run, Run, str]:
    import torch

    url, model, names = sides.with_transformers

    def theirs(draw: random.Random) -> object:
        with torch.inference_mode():
            return model.model(torch.tensor([tokens(draw, 512)]), output_hidden_states=True)

    return lambda draw: Client(url).hidden_states(tokens(draw, 512)), theirs, names


def completions(sides: Sides, prompts: int, length: int, **fields: int) -> tuple[Run, Run, str]:
    ours, theirs, names = sides.with_llama_server

    def run(url: str, draw: random.Random) -> None:
        with ThreadPoolExecutor(AT_ONCE) as pool:
            ask = functools.partial(pool.submit, post, f"{url}/v1/completions", temperature=0.8, top_k=40, ignore_eos=True, **fields)
            for answer in [ask(prompt=tokens(draw, length)) for _ in range(prompts)]:
                assert len(answer.result()[0]["choices"]) == fields["n"]

    return functools.partial(run, ours), functools.partial(run, theirs), names


TASKS: dict[str, Callable[[Sides], tuple[Run, Run, str]]] = {
    "evaluation": evaluation,
    "states": states,
    "choices": lambda sides: completions(sides, 1, 512, n=8, max_tokens=32),
    "prompts": lambda sides: completions(sides, sides.args.prompts, 16, n=1, max_tokens=16),
}


def seconds(run: Run, seed: int) -> float:
    began = time.perf_counter()
    run(random.Random(seed))
    return time.perf_counter() - began


def main() -> None:
    parser = checking.parser(__doc__, has_fixture=False)
    parser.add_argument("tasks", nargs="*", default=list(TASKS), help="some of: " + ", ".join(TASKS))
    parser.add_argument("--llama-server", default="llama-server")
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct", help="a Hugging Face name or folder")
    parser.add_argument("--dtype", default="auto", help="what transformers computes in; by default, what the weights are stored in")
    parser.add_argument("--shots", default="first_n", choices=["first_n", "default"], help="the same examples, as in MMLU, or shuffled")
    parser.add_argument("--prompts", type=int, default=500)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    checking.fetch_smollm2()
    with contextlib.ExitStack() as stack:
        sides = Sides(args, stack)
        for name in args.tasks:
            ours, theirs, names = TASKS[name](sides)
            times = list(zip(*[(seconds(ours, seed), seconds(theirs, seed)) for seed in range(args.rounds)]))
            own, other = (f"{statistics.median(side):.2f} s ({min(side):.2f} to {max(side):.2f})" for side in times)
            ratio = statistics.median(times[0]) / statistics.median(times[1])
            print(f"{name} ({names}): {own} against {other}, {ratio:.2f} times", flush=True)


if __name__ == "__main__":
    main()
