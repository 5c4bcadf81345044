"""A worktree that belongs to one lane: its merges, and the commands that run in it."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

# What scripts/list-bugs writes. Two branches that each add a bug conflict there, or merge into a wrong count.
GENERATED = ["docs/KNOWN_ISSUES.md", "journal/bugs/README.md"]


class Stop(Exception):
    """Somebody must look at this before the queue goes on."""


class Checkout:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._running: subprocess.Popen[bytes] | None = None
        self._is_interrupted = False

    def git(self, *arguments: str) -> str:
        ran = subprocess.run(["git", *arguments], cwd=self.path, capture_output=True, text=True, check=False)
        if ran.returncode:
            raise Stop(f"`git {' '.join(arguments)}` failed in {self.path}: {ran.stderr.strip()}")
        return ran.stdout.strip()

    def commit(self, name: str) -> str:
        return self.git("rev-parse", "--verify", f"{name}^{{commit}}")

    def contains(self, commit: str, part: str) -> bool:
        return not self.git("rev-list", "--max-count=1", f"{commit}..{part}")

    def beside(self, folder: str) -> "Checkout":
        if not (self.path / folder).exists():
            self.git("worktree", "add", "--force", "--detach", folder)
        return Checkout(self.path / folder)

    def visit(self, commit: str) -> None:
        self.git("checkout", "--force", "--detach", commit)

    def merge(self, commit: str, log: Path) -> bool:
        """Whether it merged. If not, nothing has changed."""
        if self.contains("HEAD", commit):
            return True
        status = self.run(f"git merge --no-ff --no-commit {commit}", log)
        conflicts = set(self.git("diff", "--name-only", "--diff-filter=U").splitlines())
        if (status and not conflicts) or conflicts - set(GENERATED) or self.run("scripts/list-bugs", log):
            self.git("reset", "--hard")
            return False
        self.git("add", *GENERATED)
        self.git("commit", "--message", f'Merge "{self.git("log", "-1", "--first-parent", "--no-merges", "--format=%s", commit)}"')
        return True

    def advance(self, branch: str, commit: str) -> None:
        """Only ever forwards. Where the branch is checked out, its files follow."""
        place = re.search(rf"^worktree (.*)\n.*\nbranch refs/heads/{branch}$", self.git("worktree", "list", "--porcelain"), re.MULTILINE)
        if place:
            Checkout(Path(place[1])).git("merge", "--ff-only", commit)
        else:
            self.git("fetch", ".", f"{commit}:refs/heads/{branch}")

    def run(self, command: str, log: Path) -> int:
        with log.open("a") as file:
            print(f"$ {command}", file=file, flush=True)
            # Tests send signals, which a loop under `nohup` would hand down as ignored.
            # And a damaged incremental cache fails a build that is sound: see journal/landing.md.
            shell = ["env", "--default-signal", "CARGO_INCREMENTAL=0", "bash", "-c", command]
            self._running = subprocess.Popen(shell, cwd=self.path, stdin=subprocess.DEVNULL, stdout=file, stderr=file, process_group=0)
        if self._is_interrupted:
            self.interrupt()
        status = self._running.wait()
        self._running = None
        if self._is_interrupted:
            raise Stop(f"`{command}` was interrupted")
        return status

    def interrupt(self) -> None:
        self._is_interrupted = True
        if running := self._running:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(running.pid, signal.SIGTERM)
