"""What the README tells a newcomer to type, and that the manual stays short, current and linked."""

import json
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]
MANUAL = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])
OUTSIDE_THE_JOURNAL = [*MANUAL, *(page for folder in ["audit", "examples", "python", "tests"] for page in ROOT.glob(f"{folder}/**/*.md"))]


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


def test_the_manual_is_short():
    """To add to a page that is at its limit, move something to the journal or to a module's description."""
    words = {page.name: len(page.read_text().split()) for page in MANUAL}
    assert sum(words.values()) <= 38_000, words
    assert words["README.md"] <= 1_800
    for name in ["ARCHITECTURE.md", "CHANGELOG.md"]:
        assert (ROOT / name).stat().st_size <= 11_000, name


def test_only_the_journal_has_figures_of_an_earlier_build():
    assert [page.name for page in OUTSIDE_THE_JOURNAL if re.search(r"earlier\s+build", page.read_text(), re.IGNORECASE)] == []


def test_the_headline_is_the_benchmark_at_the_defaults():
    (row,) = re.findall(r"^\| `lanternfish-defaults:.*", (ROOT / "docs/BENCHMARKS.md").read_text(), re.MULTILINE)
    refused, pace_p50, pace_p99, _, first_token = map(float, row.split("|")[4:-1])
    figures = [f"gets {1000 / pace_p50:.1f} tokens", f"1% get {1000 / pace_p99:.1f}", f"waits {first_token:.0f} s", f"{refused}% are refused"]
    assert [figure for figure in figures if figure not in (ROOT / "README.md").read_text()] == []


def outside_code_blocks(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page):
    """As GitHub makes them from the headings."""
    headings = re.findall(r"^#+ (.*)", outside_code_blocks(page), re.MULTILINE)
    return {re.sub(r"\]\(.*?\)|[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page):
    for link in re.findall(r"\]\(([^\s:)]+)\)", re.sub(r"`[^`\n]*`", "", outside_code_blocks(page))):
        path, _, anchor = link.partition("#")
        target = page.parent / (path or page.name)
        if not target.exists() or anchor and anchor not in anchors(target):
            yield link


def test_every_link_in_the_manual_leads_to_a_file_and_a_heading():
    assert [(page.name, link) for page in OUTSIDE_THE_JOURNAL for link in broken_links(page)] == []


def test_a_missing_file_or_heading_is_a_broken_link(tmp_path):
    page = tmp_path / "page.md"
    sound = "[a](page.md) [b](#a-peers---data) [c](https://example.org/#x) `d[0](e)`"
    page.write_text(f"## A peer's `--data`\n```sh\n# comment\n```\n{sound} [f](lost.md) [`g`](page.md#lost) [h](#comment)")
    assert list(broken_links(page)) == ["lost.md", "page.md#lost", "#comment"]
