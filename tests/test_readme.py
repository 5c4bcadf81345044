"""What the README tells a newcomer to type."""

import json
import subprocess
from pathlib import Path


def test_a_bare_cargo_run_means_relay():
    """Cargo refuses to choose between several binaries, unless exactly one package names its default."""
    command = ["cargo", "metadata", "--no-deps", "--format-version", "1"]
    packages = json.loads(subprocess.check_output(command, cwd=Path(__file__).parent))["packages"]
    assert [package["default_run"] for package in packages if package["default_run"]] == ["relay"]
