"""Holds the gate's records to every earlier version of themselves: they may only tighten.

The one exception is a record of pace, which may rise for a fix that is named in `rises.toml`.

Only the records as they now stand are judged, so a loosening that has been taken back does not fail the gate for ever.
"""

import difflib
import itertools
import re
import subprocess
import tomllib
from pathlib import Path

from . import records
from .means import MEANS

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

    bests, rises = list(git.versions(records.BEST, tomllib.loads)), records.read_rises(root)
    for name, now in recorded.best.items():
        if problem := _rise(git, bests, name, now, rises):
            verdict.failures.append(problem)
    lists = [(commit, listed or {}) for commit, listed in git.versions(records.BREAKERS, records.parse_breakers)]
    for name, breaker in recorded.breakers.items():
        if name in names and (problem := _loosening(git, lists, name, breaker)):
            verdict.failures.append(problem)
    verdict.failures += _lost_in_merges(git, recorded, rises)


def _lost_in_merges(git, recorded, rises):
    """A merge can keep one branch's records and drop the other's, which no version on the main line then shows."""
    for version in git.versions(records.BEST, tomllib.loads, is_merged=True):
        yield from filter(None, (_rise(git, [version], name, now, rises) for name, now in recorded.best.items()))
    for commit, listed in git.versions(records.BREAKERS, records.parse_breakers, is_merged=True):
        for name in sorted(recorded.breakers.keys() & git.scenarios_at(commit)):
            if name not in (listed or {}):
                yield f"{name} may not be a known breaker: it was not listed at {commit[:7]}"
            elif problem := _risen_figure(name, listed[name], recorded.breakers[name], commit):
                yield problem


def _rise(git, bests, name, now, rises):
    """Holds one score to each of `bests`, which are newest first."""
    for then, versions in itertools.groupby(bests, key=lambda version: (version[1] or {}).get(name, now)):
        if now <= then:
            continue
        # The oldest of them recorded it. The others changed something else in the file.
        *_, (commit, _) = versions
        story = f"the best {name} was {then} at {commit[:7]}, and may not rise"
        if not any(mean.name == name and mean.is_pace for mean in MEANS):
            return story
        flaws = [_flaw(git, rise, commit) for rise in rises if rise.score == name and now <= rise.to]
        if all(flaws):
            return f"{story} to {now} unless {records.RISES} names the fix that cost it{''.join(f'; {flaw}' for flaw in flaws)}"
    return None


def _flaw(git, rise, recorded_at):
    """Why an entry does not account for a rise over what was recorded at that commit, or None if it does."""
    if not re.fullmatch(r"[0-9a-f]{7,40}", rise.fix) or not git.is_ancestor(rise.fix, "HEAD"):
        return f"`{rise.fix}` is no commit of this history"
    if git.is_ancestor(rise.fix, recorded_at):
        return f"{rise.fix} is no newer than that record"
    changed = git.changed_by(rise.fix)
    if not (rise.journal.startswith("journal/bugs/") and rise.journal in changed and any(re.match(r"crates/\w+/src/", it) for it in changed)):
        return f"{rise.fix} must change both the code and {rise.journal}, which must be in journal/bugs"
    text = (git.root / rise.journal).read_text() if (git.root / rise.journal).is_file() else ""
    cost = re.search(r"^\*\*Cost\.\*\*(.*?)(?:\n\n|\Z)", text, re.M | re.S)
    # It may have other figures too, such as a seed or a pause.
    sentences = re.split(r"\.\s", cost[1]) if cost else []
    paces = [float(figure) for it in sentences if "pace" in it for figure in re.findall(r"to\s(\d+(?:\.\d+)?)\sms", it)]
    if rise.to not in paces:
        return f"the **Cost.** in {rise.journal} does not say that the pace went to {rise.to} ms"
    return None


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
        if problem := _risen_figure(name, listed[called], breaker, commit):
            return problem
        text, later = git.show(commit, f"scenarios/{called}.toml") or text, commit
    return None


def _risen_figure(name, earlier, breaker, commit):
    for what, then, now in _figures(earlier, breaker):
        if now > then:
            return f"{name}'s {what} was {then} at {commit[:7]}, and may not rise to {now}"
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

    def is_ancestor(self, commit, of):
        return self._run("merge-base", "--is-ancestor", commit, of) is not None

    def changed_by(self, commit):
        return self._run("show", "--name-only", "--format=", commit).splitlines()

    def show(self, commit, path):
        return self._run("show", f"{commit}:{path}")

    def versions(self, path, parse, is_merged=False):
        """Each commit that changed a file, newest first, with its contents, or None where it was deleted.

        They are those of the main line, or else those of the branches that were merged into it.
        """
        commits = self._run("log", "--first-parent", "--format=%H", "--", path).split()
        if is_merged:
            main_line = set(self._run("rev-list", "--first-parent", "HEAD").split())
            commits = [it for it in self._run("log", "--full-history", "--no-merges", "--format=%H", "--", path).split() if it not in main_line]
        for commit in commits:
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
