"""The binary that runs the jobs, and the name under which its results may be kept."""

import fcntl
import json
import shutil
import tempfile
from pathlib import Path

from . import sources

# Saving a file sets its `mtime` and its `ctime` within this time of each other.
SAVING_NS = 1_000_000_000
# It changes no history: see journal/landing.md. Cargo leaves it out if RUSTFLAGS is set.
THIS_CPU = "-Ctarget-cpu=native"


class Simulator:
    """A private copy of `given`, or of a release build of the checkout or its `commit`, made only once a job has to run."""

    def __init__(self, root: Path, given: Path | None = None, commit: str | None = None) -> None:
        self.is_given, self._root = bool(given), root
        self._folder = tempfile.TemporaryDirectory(prefix="relay-gate-")
        self._copy = Path(self._folder.name, "relay")
        if given:
            shutil.copy(given, self._copy)
            self.identity = sources.digest_of(self._copy.read_bytes())
            return
        workspace = json.loads(sources.output(root, "cargo", "metadata", "--no-deps", "--format-version=1"))
        # Such a build may not start on another CPU, so nobody must come across it in target/release, or in a copied target folder.
        cpu = sources.digest_of(sources.output(root, "rustc", "--print=cfg", THIS_CPU))
        self._target = Path(workspace["target_directory"], "gate", cpu[:8])
        if commit:
            self._root, self._target = _unpack(root, commit, Path(self._folder.name).resolve()), self._target / "against"
        self._sources = sources.read(self._root)
        self.identity = self._sources.digest

    def binary(self) -> Path:
        if not self._copy.exists():
            self._target.mkdir(parents=True, exist_ok=True)
            with (self._target / "gate.lock").open("w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                self._build()
        return self._copy

    def _build(self) -> None:
        self._discard_doubtful_builds()
        messages = self._in_release("build", "--package", sources.COMMANDS, "--message-format=json-render-diagnostics")
        (built,) = (path for line in messages.splitlines() if (path := json.loads(line).get("executable")))
        shutil.copy(built, self._copy)
        if sources.read(self._root) != self._sources:
            raise ValueError("the simulator's sources changed while it was built; run the gate again")

    def _discard_doubtful_builds(self) -> None:
        """Cargo goes by `mtime`. So it misses a change that kept an old one, and trusts what another checkout has built."""
        backdated = {str(path): ctime for path, ctime in self._sources.files.items() if ctime - path.stat().st_mtime_ns > SAVING_NS}
        doubts = sources.digest_of(str(self._root), backdated)
        settled = self._target / "release" / "gate-stamp"
        if not settled.exists() or settled.read_text() != doubts:
            self._in_release("clean", "--quiet", *(f"--package={crate}" for crate in self._sources.crates))
            settled.parent.mkdir(parents=True, exist_ok=True)
            settled.write_text(doubts)

    def _in_release(self, *arguments: str) -> str:
        flags = ["--release", "--locked", f"--config=build.rustflags=['{THIS_CPU}']"]
        return sources.output(self._root, "env", f"CARGO_TARGET_DIR={self._target}", "cargo", *arguments, *flags)


def _unpack(repository: Path, commit: str, folder: Path) -> Path:
    archive = str(folder / "tree.tar")
    sources.output(repository, "git", "archive", "--prefix=tree/", "--output", archive, f"{commit}^{{tree}}")
    sources.output(folder, "tar", "--extract", "--touch", "--file", archive)
    return folder / "tree"
