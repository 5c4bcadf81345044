"""Where jobs' scores are kept, each under a key of all that it depends on, so that no job need run twice."""

import contextlib
import json
import os
import sys
import uuid
from pathlib import Path
from typing import Any

# A job's name, its key as `fingerprint`, its cost and its `scores`.
Entry = dict[str, Any]

# About a hundred whole gates, in 40 MB. Beyond that, the least recently used go.
MOST_ENTRIES = 10_000


def users_folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "relay-chain", "gate")


def replace(path: Path, text: str) -> None:
    """A reader finds the old text or the new, even if the disk fills up."""
    draft = path.resolve().with_name(f".{path.name}.{uuid.uuid4()}")
    try:
        with draft.open("w") as file:
            file.write(text)
            file.flush()
            os.fsync(file)
        draft.replace(path.resolve())
    finally:
        draft.unlink(missing_ok=True)


class Cache:
    """A file for each entry, which appears whole or not at all. Any number of gates may share the folder."""

    def __init__(self, path: Path, most: int = MOST_ENTRIES) -> None:
        self.path, self._most = path, most

    def get(self, key: str) -> Entry | None:
        try:
            entry: Entry = json.loads((self.path / key).read_text())
            os.utime(self.path / key)
        except (OSError, ValueError):
            return None
        return entry

    def put(self, entry: Entry) -> None:
        try:
            self.path.mkdir(parents=True, exist_ok=True)
            replace(self.path / entry["fingerprint"], json.dumps(entry))
            self._evict()
        except OSError as error:
            print(f"the result of {entry['job']} could not be kept: {error}", file=sys.stderr)

    def _evict(self) -> None:
        used = {}
        for path in self.path.iterdir():
            with contextlib.suppress(FileNotFoundError):
                used[path] = path.stat().st_mtime_ns
        for path in sorted(used, key=used.__getitem__)[: -self._most]:
            path.unlink(missing_ok=True)


class ResultsFile:
    """A line for each entry, so that the files of several machines can be joined with `cat`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        try:
            entries = [json.loads(line) for line in path.read_text().splitlines() if line.strip()] if path.exists() else []
            self._entries: dict[str, Entry] = {entry["fingerprint"]: entry for entry in entries}
        except (ValueError, KeyError, TypeError):
            raise ValueError(f"{path} is not as --results left it; move it, or choose another") from None

    def get(self, key: str) -> Entry | None:
        return self._entries.get(key)

    def put(self, entry: Entry) -> None:
        self._entries[entry["fingerprint"]] = entry
        with self.path.open("a") as file:
            file.write(json.dumps(entry) + "\n")


Store = Cache | ResultsFile
