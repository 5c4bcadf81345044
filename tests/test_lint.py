"""What scripts/lint-python checks, in a folder without git."""

import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parent.parent
UNUSED, UNTYPED = "import os\n", "def double(number):\n    return 2 * number\n"
SCRIPT = "#!/usr/bin/env python3\n"


@pytest.mark.parametrize(
    "name, text, complaint",
    [
        ("audit/worlds/new.py", UNUSED, "imported but unused"),
        ("tests/test_new.py", UNUSED, "imported but unused"),
        ("scripts/a-new-one", SCRIPT + UNUSED, "imported but unused"),
        ("audit/worlds/new.py", UNTYPED, "no-untyped-def"),
        ("scripts/a-new-one", SCRIPT + UNTYPED, "no-untyped-def"),
        ("tests/test_new.py", UNTYPED, None),
        ("audit/worlds/cuts.py", UNUSED + UNTYPED, None),
    ],
)
def test_new_files_are_linted_and_new_source_needs_types(tmp_path, name, text, complaint):
    settings = ["scripts/lint-python", "scripts/unlinted.txt", "ruff.toml", "mypy.ini"]
    for path, content in {**{each: (ROOT / each).read_text() for each in settings}, name: text}.items():
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / path).write_text(content)
        (tmp_path / path).chmod(0o755 if content.startswith(SCRIPT) else 0o644)
    ran = subprocess.run([sys.executable, tmp_path / settings[0]], capture_output=True, text=True, check=False)
    assert ran.returncode == bool(complaint) and (complaint or "") in ran.stdout, ran.stdout + ran.stderr
