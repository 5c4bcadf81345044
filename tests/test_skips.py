"""CI does not pass a test that was skipped, unless nothing could have let it run."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import skips

ROOT = Path(__file__).parent.parent
NO_NAMESPACES = "NAT needs network namespaces, iproute2 and nftables: unshare failed: Operation not permitted"


@pytest.mark.parametrize("workers", [0, 2])
def test_a_skip_is_always_named_and_fails_the_run_only_if_skips_are_forbidden(tmp_path, workers):
    (tmp_path / "test_one.py").write_text("import pytest\ndef test_it(): pytest.skip('no browser')\n")
    command = [sys.executable, "-B", "-m", "pytest", "-p", "skips", f"--numprocesses={workers}", "--list-skips=skips.txt"]
    for flags, status in [([], 0), (["--forbid-skips"], 1)]:
        environment = {**os.environ, "PYTHONPATH": str(ROOT / "tests")}
        run = subprocess.run([*command, *flags], cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert run.returncode == status, run.stdout + run.stderr
        for text in [run.stdout, (tmp_path / "skips.txt").read_text()]:
            assert "NOT TESTED: test_one.py::test_it: Skipped: no browser" in text


def test_only_what_cannot_be_installed_is_excused(monkeypatch):
    def excused(has_tools, can_install):
        monkeypatch.setattr(skips.shutil, "which", lambda tool: has_tools)
        monkeypatch.setattr(skips, "can_install", lambda: can_install)
        return [bool(skips.excuse(reason)) for reason in [NO_NAMESPACES, "miniupnpd is not installed", "it is flaky"]]

    assert excused(has_tools=True, can_install=True) == [True, False, False]
    assert excused(has_tools=False, can_install=True) == [False, False, False]
    assert excused(has_tools=False, can_install=False) == [True, True, False]


@pytest.mark.parametrize(
    "mistake",
    [
        "/dev/stdin:3:76-84: Error: No symbol type information",
        "Error: syntax error, unexpected string subprocess.CalledProcessError: Command '['nft']' returned non-zero exit status 1.",
        "NameError: name 'trail' is not defined",
    ],
)
def test_a_mistake_in_the_tests_own_network_is_not_blamed_on_the_kernel(monkeypatch, mistake):
    monkeypatch.setattr(skips.shutil, "which", lambda tool: True)
    assert not skips.excuse(f"NAT needs network namespaces, iproute2 and nftables: {mistake}")


def test_ci_forbids_skips():
    assert "scripts/test --forbid-skips" in (ROOT / ".ci/run").read_text()


def test_every_test_that_rust_ignores_is_listed():
    sources = (path.read_text(encoding="utf-8") for path in ROOT.glob("crates/**/*.rs"))
    ignored = {name for source in sources for name in re.findall(r"#\[ignore\b.*?\bfn (\w+)", source, re.DOTALL)}
    assert ignored == skips.IGNORED_IN_RUST.keys()
