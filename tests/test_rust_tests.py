"""scripts/rust-tests and scripts/run-test, in a tiny workspace."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from gating import AGAIN
from testing import NO_SUCH_TEST

ROOT = Path(__file__).resolve().parent.parent
KINDS = {"tests/world.rs": "deterministic", "tests/scenario.rs": "deterministic", "src/lib.rs": "real-clocks", "tests/new.rs": "real-clocks"}
NOTE = 'std::fs::File::create_new(concat!(file!(), ".ran").replace("crates/lab/", "")).unwrap();'


@pytest.mark.parametrize("failing", [None, "tests/scenario.rs", "src/lib.rs"])
def test_every_binary_runs_once_in_its_crate_and_one_that_fails_fails_its_kind(tmp_path, failing):
    shutil.copytree(ROOT / "scripts", tmp_path / "scripts")
    crate = tmp_path / "crates/lab"
    for name in KINDS:
        (crate / name).parent.mkdir(parents=True, exist_ok=True)
        needed = "nothing" if name == failing else name
        (crate / name).write_text(f'#[test] fn of_{Path(name).stem}() {{ {NOTE} std::fs::read("{needed}").unwrap(); }}')
    (crate / "Cargo.toml").write_text('[package]\nname = "lab"\nedition = "2024"\n')
    (tmp_path / "Cargo.toml").write_text('[workspace]\nmembers = ["crates/*"]\nresolver = "3"\n')

    def run(*command):
        environment = {**os.environ, "CARGO_TARGET_DIR": "target"}
        return subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False)

    run("cargo", "generate-lockfile").check_returncode()
    for kind in set(KINDS.values()):
        ran = run(sys.executable, "scripts/rust-tests", kind)
        assert ran.returncode == (KINDS.get(failing) == kind), ran.stdout + ran.stderr
        assert {note.with_suffix("") for note in crate.rglob("*.ran")} == {crate / name for name, each in KINDS.items() if each == kind}
        assert ("panicked" in ran.stdout) == bool(ran.returncode)
        for note in crate.rglob("*.ran"):
            note.unlink()
        repeats = [line.removeprefix(AGAIN) for line in ran.stdout.splitlines() if line.startswith(AGAIN)]
        assert [run(*command.split()).returncode for command in repeats] == [1] * ran.returncode
        (crate / f"{failing}.ran").unlink(missing_ok=True)

    (crate / "tests/world.rs").write_text('#[test] fn lucky() { assert_ne!(std::env::var("REDRAW").unwrap_or_default(), "20"); }')
    assert run("scripts/run-test", "lab/tests/world.rs::lucky").returncode == 0
    assert run("scripts/run-test", "lab/tests/world.rs::luck").returncode == NO_SUCH_TEST
    redrawn = run("scripts/run-test", "--times=20", "luck")
    assert redrawn.returncode == 1 and "FAILED lab/tests/world.rs with REDRAW=20" in redrawn.stdout and "19 of 20" in redrawn.stdout
