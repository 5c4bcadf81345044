"""What all worktrees share, as plain files in git's own folder: the line, the lanes' verdicts, the logs and the events."""

import time
from dataclasses import dataclass
from pathlib import Path

EVENTS_SHOWN = 25


@dataclass(frozen=True)
class Branch:
    name: str
    commit: str
    ticket: Path

    def __str__(self) -> str:
        return self.name if self.commit.startswith(self.name) else f"{self.name} ({self.commit[:8]})"


class State:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        for part in ["line", "logs", "verdicts"]:
            (folder / part).mkdir(parents=True, exist_ok=True)
        (folder / "events").touch()

    def line(self) -> list[Branch]:
        tickets = sorted((self.folder / "line").iterdir())
        return [Branch(name, commit, ticket) for ticket in tickets for commit, name in [str(ticket.readlink()).split(" ", 1)]]

    def put_in_line(self, name: str, commit: str) -> None:
        branch = Branch(name, commit, self.folder / "line" / str(time.time_ns()))
        # A link appears whole or not at all.
        branch.ticket.symlink_to(f"{commit} {name}")
        self.say(f"in line: {branch}")

    def withdraw(self, name: str, commit: str) -> None:
        for branch in self.line():
            if name == branch.name or commit == branch.commit:
                self.settle(branch, "withdrawn")

    def settle(self, branch: Branch, outcome: str, why: str = "") -> None:
        branch.ticket.unlink(missing_ok=True)
        self.say(f"{outcome}: {branch} {why}".rstrip())

    def verdict(self, lane: str, commit: str) -> str | None:
        path = self.folder / "verdicts" / f"{lane}-{commit}"
        return path.read_text() if path.exists() else None

    def keep_verdict(self, lane: str, commit: str, verdict: str) -> None:
        (self.folder / "verdicts" / f"{lane}-{commit}").write_text(verdict)

    def new_log(self, purpose: str, commit: str) -> Path:
        return self.folder / "logs" / f"{time.strftime('%m%d-%H%M%S')}-{purpose}-{commit[:8]}.log"

    def say(self, text: str) -> None:
        line = f"{time.strftime('%F %T')}  {text}\n"
        print(line, end="", flush=True)
        with (self.folder / "events").open("a") as events:
            events.write(line)

    def summary(self) -> str:
        events = (self.folder / "events").read_text().splitlines()
        latest = [event for lane in ["quick", "long"] for event in [each for each in events if f"  {lane} lane" in each][-1:]]
        waiting = [f"{time.strftime('%F %T', time.localtime(it.ticket.lstat().st_mtime))}  {it}" for it in self.line()]
        parts = {f"The last of {self.folder / 'events'}": events[-EVENTS_SHOWN:], "The lanes": latest, "In line": waiting}
        return "\n\n".join("\n".join([f"{title}:", *(lines or ["nothing"])]) for title, lines in parts.items())
