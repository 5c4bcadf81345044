"""How .ci/run and scripts/test divide the cores and report failures. Each program that they start is a stand-in that notes its cores."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from gating import AGAIN, machine
from testing import cores

ROOT = Path(__file__).resolve().parent.parent
STAND_IN = """#!/usr/bin/env python3
import json, os, signal, sys
name = " ".join([os.path.basename(sys.argv[0]), *sys.argv[1:]])
with open("ran", "a") as file:
    print(json.dumps([name, sorted(os.sched_getaffinity(0)), signal.getsignal(signal.SIGINT) == signal.SIG_IGN]), file=file)
sys.exit(os.environ["FAILING"] in name)
"""
OURS = sorted(os.sched_getaffinity(0))[:2]
KINDS = {"rust-tests real-clocks": OURS[-1:], "pytest": OURS[-1:], "rust-tests deterministic": OURS[:1], "gate --small": OURS[:1]}


@pytest.fixture
def run(tmp_path):
    for folder in ["scripts", ".ci"]:
        shutil.copytree(ROOT / folder, tmp_path / folder)
    for name in ["scripts/gate", "scripts/rust-tests", "target/venv/bin/pytest", "bin/cargo"]:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(STAND_IN)
        (tmp_path / name).chmod(0o755)

    def run(command, real_clock_cores="", failing="nothing"):
        path = os.pathsep.join([f"{tmp_path}/bin", str(Path(sys.executable).parent), os.environ["PATH"]])
        environment = {"PATH": path, "FAILING": failing, cores.VARIABLE: real_clock_cores}
        command = ["env", "--default-signal", "taskset", "-c", ",".join(map(str, OURS)), *command.split()]
        ran = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False)
        assert ran.returncode == (failing != "nothing") and not ran.stderr, ran.stdout + ran.stderr
        notes = [json.loads(line) for line in (tmp_path / "ran").read_text().splitlines()]
        assert not any(ignores_ctrl_c for name, _, ignores_ctrl_c in notes if "real-clocks" in name or "pytest" in name)
        return ran.stdout, lambda words: [own for name, own, _ in notes if words in name]

    return run


@pytest.mark.parametrize("is_divided", [False, True])
@pytest.mark.parametrize("failing", ["nothing", *KINDS, "--doc"])
def test_each_kind_runs_once_on_its_own_cores_whichever_fails(run, is_divided, failing):
    said, cores_of = run("scripts/test run", str(OURS[-1]) * is_divided, failing)
    assert {kind: cores_of(kind) for kind in KINDS} == {kind: [own if is_divided else OURS] for kind, own in KINDS.items()}
    assert (AGAIN in said) == (failing in ["gate --small", "--doc"])


@pytest.mark.parametrize("failing", ["nothing", "gate"])
@pytest.mark.parametrize("lane", ["", "quick", "long"])
def test_only_the_quick_lane_leaves_jobs_out_and_only_the_long_one_the_tests(run, tmp_path, lane, failing):
    (tmp_path / "scripts/test").write_text("sleep 1; pytest=target/venv/bin/pytest; $pytest")
    _, cores_of = run(f".ci/run {lane} --fresh", str(OURS[-1]), failing)
    assert [len(cores_of(words)) for words in ["--fresh", "--quick", "pytest"]] == [1, lane == "quick", lane != "long"]
    assert lane != "long" or cores_of("gate") == [OURS[:1]]


def test_the_quick_lane_does_not_wait_for_the_gate_once_the_tests_have_failed(run, tmp_path):
    (tmp_path / "scripts/gate").write_text(
        "import pathlib, signal, sys, time; signal.signal(15, lambda *_: sys.exit(143)); pathlib.Path('ran').touch(); time.sleep(60); print('late')"
    )
    (tmp_path / "scripts/test").write_text("until [ -f ran ]; do sleep 0.1; done; exit 1")
    said, _ = run(".ci/run quick", str(OURS[-1]), "test")
    assert "late" not in said


@pytest.mark.parametrize(
    "mask, quota, named, division",
    [
        (range(32), 32, "", (range(16, 32), range(16))),
        (range(8, 16), 8, "", (range(12, 16), range(8, 12))),
        (range(96), 32, "", (range(16, 32), range(16))),
        (range(7), 7, "", None),
        (range(32), 32, "0-1", (range(2), range(2, 32))),
        (range(24), 24, "24-31", (range(24, 32), range(24))),
        (range(24, 32), 8, "24-31", None),
    ],
)
def test_the_division_follows_the_cores_that_may_be_used(monkeypatch, mask, quota, named, division):
    monkeypatch.setattr(os, "sched_getaffinity", lambda process: set(mask))
    monkeypatch.setattr(machine, "cores", lambda: quota)
    monkeypatch.setenv(cores.VARIABLE, named)
    assert cores.divide() == (division and cores.Division(*map(list, division)))


@pytest.mark.parametrize("workers", [0, 2])
def test_pytest_names_each_failure_before_its_summary(tmp_path, workers):
    tests = ["def test_bad(): assert 0", "def test_skipped(): pytest.skip('why')", "def test_known(): pytest.xfail()", "def test_good(): 1"]
    (tmp_path / "test_one.py").write_text("\n".join(["import pytest", *tests]))
    command = [sys.executable, "-B", "-m", "pytest", "-p", "skips", "-p", "progress", "--progress", "--forbid-skips", f"-n{workers}"]
    environment = {**os.environ, "PYTHONPATH": f"{ROOT}/tests:{ROOT}/scripts"}
    said = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False).stdout
    named = {line.removeprefix(AGAIN) for line in said.split("= FAILURES =")[0].splitlines() if line.startswith(AGAIN)}
    assert named == {f"scripts/run-test tests/test_one.py::test_{name}" for name in ["bad", "skipped"]}
