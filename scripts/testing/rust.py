"""Rust's test binaries: how they are found and run, and which of them no clock can fail."""

import json
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from gating import AGAIN, sources

ROOT = Path(__file__).resolve().parents[2]
# The longest first. A binary that is not named here counts as on real clocks, so none is left out.
DETERMINISTIC = [
    "lab/tests/simulation/main.rs",
    "gpu/src/lib.rs",
    "lab/tests/histories/main.rs",
    "model/tests/checkpoints/main.rs",
    "protocol/src/lib.rs",
    "protocol/tests/strangers/main.rs",
    "relay/tests/lab.rs",
    "chat/src/lib.rs",
    "fuzz/tests/corpora.rs",
    "fuzz/src/lib.rs",
    "emulator/src/lib.rs",
    "kernels/tests/kernels.rs",
    "lab/tests/scenario.rs",
    "lab/tests/world.rs",
    "model/tests/exactness.rs",
    "model/tests/input.rs",
    "model/tests/sampling.rs",
    "model/tests/transformers.rs",
    "protocol/tests/wire/main.rs",
]
FAILED_TEST = re.compile(r"test (\S+) .*\.\.\. FAILED")


@dataclass(frozen=True)
class Binary:
    # Its main source file, below `crates`.
    name: str
    executable: str
    crate: Path

    def start(self, *arguments: str, **variables: str) -> subprocess.Popen[str]:
        return subprocess.Popen(
            [self.executable, *arguments],
            cwd=self.crate,
            env={**os.environ, "CARGO_MANIFEST_DIR": str(self.crate), **variables},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
        )

    def tests(self) -> list[str]:
        return re.findall(r"^(\S+): test$", self.start("--list").communicate()[0], re.MULTILINE)


def build() -> dict[str, Binary]:
    """It also builds the `relay` that Python's tests run."""
    flags = ["--workspace", "--locked", "--no-run", "--message-format=json-render-diagnostics"]
    try:
        messages = sources.output(ROOT, "cargo", "--quiet", "test", *flags)
    except subprocess.CalledProcessError:
        sys.exit("the tests could not be compiled")
    found = {}
    for built in map(json.loads, messages.splitlines()):
        if built.get("executable") and built["profile"]["test"]:
            name = os.path.relpath(built["target"]["src_path"], ROOT / "crates")
            found[name] = Binary(name, built["executable"], Path(built["manifest_path"]).parent)
    return found


def run_all(binaries: list[Binary], at_once: int, *arguments: str) -> int:
    """The exit status for them all."""
    with ThreadPoolExecutor(at_once) as pool:
        verdicts = list(pool.map(lambda binary: _run(binary, arguments), binaries))
    _say("\n".join(line for _, line in verdicts))
    return 0 if all(has_passed for has_passed, _ in verdicts) else 1


def _say(text: str) -> None:
    print(f"{text}\n", end="", flush=True)


def _run(binary: Binary, arguments: tuple[str, ...]) -> tuple[bool, str]:
    """Whether it passed, and a line that says so."""
    began, output = time.monotonic(), ""
    with binary.start(*arguments) as process:
        for line in process.stdout or []:
            output += line
            if failed := FAILED_TEST.match(line):
                _say(f"{AGAIN}scripts/run-test {binary.name}::{failed[1]}")
    verdict = f"== {'FAILED' if process.returncode else 'ok':6} {time.monotonic() - began:5.0f} s  {binary.name}"
    _say(f"\n{output}{verdict}" if process.returncode else f"\n{verdict}: {output.strip().rpartition('test result: ok. ')[2]}")
    if process.returncode and not FAILED_TEST.search(output):
        _say(f"{AGAIN}scripts/run-test {binary.name}")
    return not process.returncode, verdict
