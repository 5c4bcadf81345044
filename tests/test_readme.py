"""What the README tells a newcomer to type."""

import json
import re
import subprocess
import sys
from pathlib import Path


def test_a_bare_cargo_run_means_relay():
    """Cargo refuses to choose between several binaries, unless exactly one package names its default."""
    command = ["cargo", "metadata", "--no-deps", "--format-version", "1"]
    packages = json.loads(subprocess.check_output(command, cwd=Path(__file__).parent))["packages"]
    assert [package["default_run"] for package in packages if package["default_run"]] == ["relay"]


def test_no_documented_command_has_a_secret_among_its_arguments():
    root = Path(__file__).parents[1]
    pages = [root / "README.md", root / "Dockerfile", root / "compose.yaml", *root.glob("docs/*.md"), *root.glob("examples/*.md")]
    leak = r"\b(?:relay|docker|command:) [a-z]+ [^`#&\n]*(?:INVITATION|--api-key)"
    assert [(page.name, found) for page in pages for found in re.findall(leak, page.read_text())] == []


def test_the_known_issues_are_the_open_bugs_and_each_has_a_test_that_is_expected_to_fail():
    subprocess.run([sys.executable, Path(__file__).parents[1] / "scripts/list-bugs", "--check"], check=True)
