"""All that decides what a checkout's simulator computes, found without building it.

The digest is the same in any folder. It has the simulator's crate, all that `cargo tree` shows below it, and the command that starts it.
"""

import hashlib
import json
import os
import re
import subprocess
import tomllib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

Item = TypeVar("Item")

COMMANDS, SIMULATOR = "relay", "relay-lab"
# They read a job's arguments, and print its scores.
COMMAND_FILES = ["main.rs", "lab", "output.rs"]
# What Cargo, rustc and the C compiler read, but for where and how fast they work.
BUILD_VARIABLE = re.compile(
    r"RUSTC.*|.*RUSTFLAGS|CARGO_PROFILE_RELEASE_.*|CARGO_(BUILD|TARGET)_(?!JOBS$|(\w+_)?DIR$).*|(\w+_)?(CC|CFLAGS)(_.*)?"
)
BUILD_TABLES = ["build", "env", "profile", "target"]
INCLUDED_FILE = re.compile(r'(?:include(?:_str|_bytes)?!\(\s*|#\[path = )"([^"]+)"')
MODULE_DOCS = re.compile(rb"\A(//!.*\n|\n)*")


@dataclass(frozen=True)
class Sources:
    digest: str
    # With each one's `ctime`, which also shows a change that has been undone.
    files: dict[Path, int]
    crates: list[str]


def digest_of(*parts: object) -> str:
    """Of bytes, and of whatever JSON can hold."""
    text = json.dumps(parts, sort_keys=True, default=lambda data: hashlib.sha256(data).hexdigest())
    return hashlib.sha256(text.encode()).hexdigest()


def read(root: Path) -> Sources:
    packages = _packages(root)
    folders = {line.split()[0]: Path(found[1]) for line in packages if (found := re.search(r" \((/.*)\) \[", line))}
    manifests = [root / "Cargo.toml", *(folder / "Cargo.toml" for folder in folders.values())]
    own = [_files(folder / "src" / part) for name, folder in folders.items() for part in (COMMAND_FILES if name == COMMANDS else [""])]
    scripts = [_files(folder / "build.rs") for folder in folders.values()]
    code = _reachable((path for paths in own + scripts for path in paths), _included_by)
    configs = _cargo_configs(root)
    files = {path: path.stat().st_ctime_ns for path in [*code, *manifests, *configs, root / "Cargo.lock"]}
    digest = digest_of(
        sorted(line.replace(str(root), "") for line in packages),
        {os.path.relpath(path, root): _code(path) for path in code},
        {os.path.relpath(path, root): _manifest(path) for path in manifests},
        [table for path in configs for table in tomllib.loads(path.read_text()).items() if table[0] in BUILD_TABLES],
        {name: value for name, value in os.environ.items() if BUILD_VARIABLE.fullmatch(name)},
        output(root, os.environ.get("RUSTC", "rustc"), "--version", "--verbose"),
        # Rust's `exp` and `ln` are the C library's.
        os.confstr("CS_GNU_LIBC_VERSION"),
    )
    return Sources(digest, files, sorted(folders))


def _packages(root: Path) -> set[str]:
    """The commands, the simulator and all below it, each with its version, its source and its features in `relay`."""
    flags = ["--locked", "--package", COMMANDS, "--edges", "normal,build", "--prefix", "depth", "--color", "never"]
    needs: dict[str, set[str]] = {}
    trail: list[str] = []
    for line in output(root, "cargo", "tree", *flags, "--format", " {p} [{f}]").splitlines():
        depth, package = line.removesuffix(" (*)").split(" ", 1)
        trail[int(depth) :] = [package]
        needs.setdefault(package, set())
        if len(trail) > 2 or package.split()[0] == SIMULATOR:
            needs[trail[-2]].add(package)
    return _reachable(trail[:1], needs.__getitem__)


def _included_by(path: Path) -> Iterator[Path]:
    for name in INCLUDED_FILE.findall(path.read_text(errors="replace")):
        yield from _files((path.parent / name).resolve())


def _code(path: Path) -> bytes:
    """Without the description that a Rust file begins with, which changes no history."""
    return MODULE_DOCS.sub(b"", path.read_bytes()) if path.suffix == ".rs" else path.read_bytes()


def _manifest(path: Path) -> dict[str, object]:
    """Without its lists of dependencies: `_packages` has those that count."""
    manifest = tomllib.loads(path.read_text())
    for table in [manifest, manifest.get("workspace", {})]:
        for key in ["dependencies", "dev-dependencies", "target", "test", "bench"]:
            table.pop(key, None)
    return manifest


def _cargo_configs(root: Path) -> list[Path]:
    home = Path(os.environ.get("CARGO_HOME") or Path.home() / ".cargo")
    folders = dict.fromkeys([*(folder / ".cargo" for folder in [root, *root.parents]), home])
    return [path for folder in folders for name in ["config", "config.toml"] for path in _files(folder / name)]


def _files(path: Path) -> list[Path]:
    """The file itself, or those below the folder, but for an editor's hidden ones."""
    return [each for each in [path, *path.rglob("[!.]*")] if each.is_file()]


def _reachable(first: Iterable[Item], following: Callable[[Item], Iterable[Item]]) -> set[Item]:
    found: set[Item] = set()
    new = set(first)
    while new:
        found |= new
        new = {other for item in new for other in following(item)} - found
    return found


def output(root: Path, *command: str) -> str:
    return subprocess.run(command, cwd=root, check=True, stdout=subprocess.PIPE, text=True).stdout
