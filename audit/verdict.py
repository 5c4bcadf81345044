"""What a record has shown, promise by promise."""

import collections


class Verdict:
    def __init__(self):
        # (promise, what is wrong) -> [(how bad, an example)]
        self.broken = collections.defaultdict(list)
        self.checked = collections.Counter()
        # Figures that break no promise, but are worth watching.
        self.notes = collections.defaultdict(list)
        # How often `capacity` was let pass, and why. Each of these is a place where a bug could hide.
        self.excuses = collections.Counter()
        self.totals = collections.Counter()
        # Lines about the run, and reasons why it shows less than it should.
        self.summary, self.errors = [], []

    def hold(self, promise, fine, what="", s=None, example=lambda: "", size=0):
        """One test of one promise, perhaps for the session `s`."""
        self.checked[promise] += 1
        if not fine:
            who = f"session {s['id']} ({s['via']} on {s['host']}{', ' + s['tag'] if s['tag'] else ''}): " if s else ""
            self.broken[promise, what].append((size, who + example()))

    def count(self, promise):
        return sum(len(cases) for (broken, _), cases in self.broken.items() if broken == promise)

    def lines(self):
        """Of each kind of breach, the worst case."""
        yield from self.summary
        yield from (f"THE CHECK ITSELF FAILED: {error}" for error in self.errors[:3])
        yield from (f"note: {what}: {len(figures)}, up to {max(figures):.1f}" for what, figures in self.notes.items())
        yield from (f"excused under `capacity`: {why}: {count}" for why, count in sorted(self.excuses.items()))
        for (promise, what), cases in sorted(self.broken.items(), key=lambda item: order(item[0][0])):
            yield f"BROKEN {promise}: {what}: {len(cases)}"
            yield f"   {max(cases)[1]}"


def order(promise):
    """B1 to B4, then the numbers, then the rest."""
    return not promise.startswith("B"), len(promise), promise
