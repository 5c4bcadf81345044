"""Holds the gate's records to every earlier version of themselves: they may only tighten.

Only the records as they now stand are judged, so a loosening that has been taken back does not fail the gate for ever.
"""

import difflib
import subprocess
import tomllib
from pathlib import Path

from . import records

# As for git, a file that shares this much with one that has gone is that one, renamed.
RENAME_SIMILARITY = 0.5


def judge(root, verdict):
    recorded, names = records.read(root), {path.stem for path in root.glob("scenarios/*.toml")}
    for name in sorted(recorded.breakers.keys() - names):
        verdict.failures.append(f"{name} is listed in {records.BREAKERS}, but there is no such scenario")
    git = _Git(root)
    if not git.is_own_repository():
        verdict.unchecked.append("that the records have only tightened, since this checkout has no git history")
        return
    if git.is_shallow():
        verdict.unchecked.append("the records' versions from before this shallow clone; `git fetch --unshallow` gets them")

    for commit, best in git.versions(records.BEST, tomllib.loads):
        if risen := [name for name, now in recorded.best.items() if now > (best or {}).get(name, now)]:
            verdict.failures += [f"the best {name} was {best[name]} at {commit[:7]}, and may not rise" for name in risen]
            break
    lists = [(commit, listed or {}) for commit, listed in git.versions(records.BREAKERS, records.parse_breakers)]
    for name, breaker in recorded.breakers.items():
        if name in names and (problem := _loosening(git, lists, name, breaker)):
            verdict.failures.append(problem)


def _loosening(git, lists, name, breaker):
    """Follows one name of the list back through `lists`, which are newest first."""
    # The scenario's name and text in the version after the one at hand. None is the working tree.
    called, text, later = name, (git.root / f"scenarios/{name}.toml").read_text(), None
    for commit, listed in lists:
        before = f"{later}^" if later else "HEAD"
        if called not in listed:
            called = _former_name(git, called, text, before, later)
            if not called:
                return None
            if called not in listed:
                renamed = "" if called == name else f", as {called},"
                return f"{name} may not be added to the known breakers: it is not new, and{renamed} was not listed at {commit[:7]}"
        for what, then, now in _figures(listed[called], breaker):
            if now > then:
                return f"{name}'s {what} was {then} at {commit[:7]}, and may not rise to {now}"
        text, later = git.show(commit, f"scenarios/{called}.toml") or text, commit
    return None


def _figures(then, now):
    """Each figure that two versions of an entry can be compared by, with its name."""
    yield "count", then.worst, now.worst
    # A version with no kinds held neither those nor the share.
    if then.kinds is not None:
        yield "refused_share", then.refused_share, now.refused_share
        for kind, count in ({"any kind": now.worst} if now.kinds is None else now.kinds).items():
            yield f"count of {kind}", then.kinds.get(kind, 0), count


def _former_name(git, name, text, before, after):
    """What a scenario that was first listed at commit `after` had been called up to `before`, or None if it is new."""
    earlier = git.scenarios_until(before)
    if name in earlier:
        return name
    present = git.scenarios_at(after)
    similarity = {}
    for other, other_text in earlier.items():
        if _world(other_text) == _world(text):
            return other
        if other not in present:
            similarity[other] = difflib.SequenceMatcher(None, other_text.splitlines(), text.splitlines()).ratio()
    nearest = max(similarity, key=similarity.get, default=None)
    return nearest if nearest and similarity[nearest] >= RENAME_SIMILARITY else None


def _world(text):
    """The gate sets the seed, so a copy that differs only in that, or in its comments, is the same scenario."""
    return {**tomllib.loads(text), "seed": None}


class _Git:
    def __init__(self, root):
        self.root = root

    def is_own_repository(self):
        top = self._run("rev-parse", "--show-toplevel", "HEAD")
        return top is not None and Path(top.splitlines()[0]).samefile(self.root)

    def is_shallow(self):
        return self._run("rev-parse", "--is-shallow-repository") == "true\n"

    def show(self, commit, path):
        return self._run("show", f"{commit}:{path}")

    def versions(self, path, parse):
        """Each commit that changed a file, newest first, with its contents, or None where it was deleted."""
        for commit in self._run("log", "--first-parent", "--format=%H", "--", path).split():
            text = self.show(commit, path)
            try:
                yield commit, None if text is None else parse(text)
            except ValueError:
                # No gate passed at that commit, so it recorded nothing.
                continue

    def scenarios_at(self, commit):
        """Their names, in the working tree if `commit` is None."""
        if commit is None:
            return {path.stem for path in self.root.glob("scenarios/*.toml")}
        return {Path(path).stem for path in self._run("ls-tree", "--name-only", commit, "scenarios/").splitlines()}

    def scenarios_until(self, commit):
        """The last text of every scenario that there has been, by name."""
        log = self._run("log", "--no-renames", "--diff-filter=AM", "--name-only", "--format=%H", commit, "--", ":(glob)scenarios/*.toml")
        texts = {}
        for line in filter(None, log.splitlines()):
            if not line.endswith(".toml"):
                changed_at = line
            elif Path(line).stem not in texts:
                texts[Path(line).stem] = self.show(changed_at, line)
        return texts

    def _run(self, *arguments):
        """Its output, or None if it fails, or if there is no git."""
        try:
            return subprocess.run(["git", *arguments], cwd=self.root, capture_output=True, text=True, check=True).stdout
        except (OSError, subprocess.CalledProcessError):
            return None
