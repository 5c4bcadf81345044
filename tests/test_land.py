"""scripts/land, on a toy repository whose CI fails each file in `checks` that does not run."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest

LAND = Path(__file__).resolve().parent.parent / "scripts/land"
FILES = {
    ".ci/run": """status=0
for check in checks/$1-*; do
    sh $check $1 || { status=1; echo "== FAILED, to repeat: [ -f $check ] || exit 5; sh $check"; }
done
exit $status""",
    "scripts/list-bugs": "ls journal/bugs | grep -v README | tee docs/KNOWN_ISSUES.md >journal/bugs/README.md; true",
    "checks/quick-sound": "! test -f fault",
    "checks/long-sound": "! test -f deep-fault",
    "docs/KNOWN_ISSUES.md": "",
    "journal/bugs/README.md": "",
    "CHANGELOG.md": "# Changes",
    ".gitattributes": (LAND.parent.parent / ".gitattributes").read_text(),
    ".gitignore": "/target",
}


class Toy:
    def __init__(self, folder):
        self.main, self.queue, self.desk = folder / "main", folder / "queue", folder / "desk"
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith(("GIT_", "REAL_CLOCK"))}
        self.environment |= {"GIT_CONFIG_GLOBAL": os.devnull}
        self.main.mkdir()
        for command in ["init -b main", "config user.name toy", "config user.email toy@example.org"]:
            self.git(*command.split())
        self.commit(self.main, "Begin", FILES)
        self.git("worktree", "add", "-b", "checked", self.queue)
        self.git("worktree", "add", "--detach", self.desk)

    def git(self, *arguments, cwd=None):
        ran = subprocess.run(["git", *arguments], cwd=cwd or self.main, env=self.environment, capture_output=True, text=True, check=True)
        return ran.stdout.strip()

    def commit(self, checkout, subject, files):
        for name, text in files.items():
            (checkout / name).parent.mkdir(parents=True, exist_ok=True)
            (checkout / name).write_text(f"{text}\n")
            (checkout / name).chmod(0o755)
        self.git("add", ".", cwd=checkout)
        self.git("commit", "-m", subject, cwd=checkout)

    def offer(self, name, files=None, onto="checked"):
        self.git("checkout", "-b", name, onto, cwd=self.desk)
        self.commit(self.desk, f"Add {name}", files or {name: ""})
        self.land(name).check_returncode()

    def land(self, *arguments, cwd=None):
        command = [sys.executable, LAND, *arguments]
        return subprocess.run(command, cwd=cwd or self.desk, env=self.environment, capture_output=True, text=True, timeout=120, check=False)

    def run(self, *lanes, status=0):
        ran = self.land("--until-idle", "--run", *lanes, cwd=self.queue)
        assert (ran.returncode, ran.stderr) == (status, ""), ran.stdout
        return ran.stdout

    def merged(self, into):
        return set(self.git("branch", "--format=%(refname:short)", "--merged", into).splitlines()) - {"main", "checked"}


@pytest.fixture
def toy(tmp_path):
    return Toy(tmp_path)


def sent_back(said):
    return {line.split()[4]: line for line in said.splitlines() if "SENT BACK" in line}


@pytest.mark.parametrize("place", range(5))
def test_a_planted_fault_costs_only_its_own_branch(toy, place):
    names = ["a", "b", "c", "d"]
    for name in [*names[:place], "fault", *names[place:]]:
        toy.offer(name)
    said = toy.run()
    assert toy.merged("main") == toy.merged("checked") == set(names)
    assert all((checkout / name).exists() for name in names for checkout in [toy.main, toy.queue])
    assert sent_back(said).keys() == {"fault"}
    assert "checks/quick-sound" in Path(sent_back(said)["fault"].split()[-1]).read_text()
    assert said.count("quick lane runs") == 2 and said.count("lane tries") <= 4
    assert "SENT BACK: fault" in toy.land().stdout and toy.land().stdout.endswith("In line:\nnothing\n")


def test_one_search_finds_every_culprit_and_what_builds_on_one(toy):
    toy.offer("a")
    toy.offer("fault")
    toy.offer("sequel", onto="fault")
    toy.offer("new-test", {"checks/quick-new": "false"})
    toy.offer("b")
    said = toy.run()
    assert sent_back(said).keys() == {"fault", "sequel", "new-test"} and "builds on fault" in sent_back(said)["sequel"]
    assert toy.merged("main") == {"a", "b"} and said.count("quick lane runs") == 2


def test_only_a_conflict_that_needs_a_person_sends_a_branch_back(toy):
    for name in ["one", "two"]:
        pages = dict.fromkeys(["docs/KNOWN_ISSUES.md", "journal/bugs/README.md", f"journal/bugs/{name}", "CHANGELOG.md"], name)
        toy.offer(name, pages)
    toy.offer("left", {"code": "left"})
    toy.offer("right", {"code": "right"})
    toy.offer("last")
    assert sent_back(toy.run()).keys() == {"right"}
    assert toy.merged("main") == {"one", "two", "left", "last"}
    assert {(toy.main / page).read_text() for page in ["docs/KNOWN_ISSUES.md", "journal/bugs/README.md", "CHANGELOG.md"]} == {"one\ntwo\n"}


@pytest.mark.parametrize(
    "files, words",
    [
        ({"fault": ""}, "already"),
        ({"checks/quick-chance": 'test -z "$1"'}, "passes when it runs alone"),
        ({".ci/run": "exit 1"}, "names no test"),
    ],
)
def test_a_failure_that_no_branch_explains_stops_the_queue_until_it_is_mended(toy, files, words):
    toy.commit(toy.queue, "Break it", files)
    toy.offer("a")
    said = toy.run(status=1)
    assert "STOPPED: no branch explains" in said and words in said and said.count("lane runs") == 1
    assert not sent_back(said) and not toy.merged("checked")
    toy.offer("fix", {".ci/run": "exit 0"})
    toy.run()
    assert toy.merged("main") == {"a", "fix"}


def test_main_moves_only_to_a_commit_that_passed_both_lanes(toy):
    toy.commit(toy.queue, "Go round the queue", {"untested": ""})
    assert not toy.run("long")
    for name in ["a", "deep-fault", "b"]:
        toy.offer(name)
    toy.run("quick")
    assert toy.merged("checked") == {"a", "deep-fault", "b"} and not toy.merged("main")
    assert 'Merge "Add deep-fault", which fails' in toy.run("long")
    assert not toy.run() and not toy.merged("main")
    toy.offer("fix", {"checks/long-sound": "true"})
    toy.run()
    assert toy.git("rev-parse", "main") == toy.git("rev-parse", "checked")


def test_the_quick_lane_goes_on_beside_the_long_one_and_both_end_with_the_loop(toy, tmp_path):
    toy.environment["REAL_CLOCK_CORES"] = str(max(os.sched_getaffinity(0)) + 1)
    toy.offer("a", {"checks/long-endless": f"echo $$ >{tmp_path}/pid; exec sleep 300"})

    def until(condition):
        deadline = time.monotonic() + 60
        while not condition():
            assert time.monotonic() < deadline
            time.sleep(0.05)

    with subprocess.Popen([sys.executable, LAND, "--run"], cwd=toy.queue, env=toy.environment) as loop:
        try:
            until((tmp_path / "pid").exists)
            assert "another loop" in toy.land("--run", cwd=toy.queue).stderr
            toy.offer("b")
            until(lambda: "b" in toy.merged("checked"))
        finally:
            loop.terminate()
        assert loop.wait(60) == 1
    assert not toy.merged("main")
    until(lambda: not Path("/proc", (tmp_path / "pid").read_text().strip(), "cwd").exists())


def test_a_mistake_changes_nothing(toy):
    toy.offer("a")
    assert "no-such" in toy.land("no-such").stderr
    assert "a clean one of its own" in toy.land("--run").stderr
    toy.land("--withdraw", "a")
    toy.run()
    assert not toy.merged("checked")
