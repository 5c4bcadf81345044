"""One round of each lane, and the search for the merge that brought a failure. A round returns whether it had anything to do."""

import re
import time
from collections.abc import Iterator
from pathlib import Path

from gating import AGAIN
from testing import NO_SUCH_TEST

from .checkout import Checkout, Stop
from .state import State

# One fault can fail hundreds of tests. The next round shows any that had another cause.
MOST_TRACED = 10


def quick_round(checkout: Checkout, state: State) -> bool:
    commits, batch, line = [checkout.commit("checked")], [], state.line()
    if not line and state.verdict("quick", commits[0]):
        return False
    checkout.visit(commits[0])
    try:
        for branch in line:
            log = state.new_log("merge", branch.commit)
            if checkout.merge(branch.commit, log):
                commits.append(checkout.commit("HEAD"))
                batch.append(branch)
            else:
                state.settle(branch, "SENT BACK", f"does not merge: {log}")
        if not batch and state.verdict("quick", commits[0]):
            return True
        failures = run_lane("quick", checkout, state, ", ".join(["checked", *map(str, batch)]))
        if not failures:
            checkout.advance("checked", commits[-1])
            for branch in batch:
                state.settle(branch, "landed", f"in checked, which is now {commits[-1][:8]}")
            return True
        for nth, why in culprits("quick", checkout, state, commits, failures):
            for branch in batch[nth - 1 :]:
                if branch.ticket.is_symlink() and checkout.contains(branch.commit, batch[nth - 1].commit):
                    state.settle(branch, "SENT BACK", why if branch == batch[nth - 1] else f"builds on {batch[nth - 1]}")
        return True
    finally:
        checkout.git("checkout", "--force", "checked")


def long_round(checkout: Checkout, state: State) -> bool:
    main, newest = checkout.commit("main"), checkout.commit("checked")
    if newest == main or state.verdict("quick", newest) != "passed" or state.verdict("long", newest) == "FAILED":
        return False
    checkout.visit(newest)
    failures = run_lane("long", checkout, state, "checked")
    if not failures:
        checkout.advance("main", newest)
        state.say(f"main is now {newest[:8]}")
        return True
    commits = [main, *checkout.git("rev-list", "--first-parent", "--reverse", f"{main}..{newest}").split()]
    for nth, why in culprits("long", checkout, state, commits, failures):
        merge = checkout.git("log", "-1", "--format=%h %s", commits[nth])
        state.say(f"MAIN WAITS for a fix or a revert of {merge}, which {why}")
    return True


def run_lane(lane: str, checkout: Checkout, state: State, contents: str) -> list[str]:
    """The commands that repeat what failed."""
    commit, began = checkout.commit("HEAD"), time.monotonic()
    if state.verdict(lane, commit) == "passed":
        return []
    log = state.new_log(lane, commit)
    state.say(f"{lane} lane runs on {commit[:8]} ({contents}): {log}")
    verdict = "FAILED" if checkout.run(f".ci/run {lane}", log) else "passed"
    state.keep_verdict(lane, commit, verdict)
    state.say(f"{lane} lane {verdict} on {commit[:8]} after {time.monotonic() - began:.0f} s: {log}")
    if verdict == "passed":
        return []
    failures = list(dict.fromkeys(re.findall(f"{AGAIN}(.*)", log.read_text(errors="replace"))))
    if not failures:
        raise Stop(f"no branch explains the failure, since its log names no test: {log}")
    return failures[:MOST_TRACED]


def culprits(lane: str, checkout: Checkout, state: State, commits: list[str], failures: list[str]) -> Iterator[tuple[int, str]]:
    """Each of the commits that is the first to fail one of the last one's failures, and why. Any other failure then stops the queue."""
    logs: dict[int, Path] = {}

    def failing(nth: int, commands: list[str]) -> list[str]:
        logs[nth] = state.new_log(f"{lane}-search", commits[nth])
        state.say(f"{lane} lane tries {len(commands)} of its failures on {commits[nth][:8]}: {logs[nth]}")
        checkout.visit(commits[nth])
        return [command for command in commands if checkout.run(command, logs[nth]) not in (0, NO_SUCH_TEST)]

    def halve(good: int, bad: int, commands: list[str]) -> Iterator[tuple[int, list[str]]]:
        if commands and bad == good + 1:
            yield bad, commands
        elif commands:
            middle = (good + bad) // 2
            earlier = failing(middle, commands)
            yield from halve(good, middle, earlier)
            yield from halve(middle, bad, [command for command in commands if command not in earlier])

    steady = failing(len(commits) - 1, failures)
    unexplained = [f"`{command}` passes when it runs alone" for command in failures if command not in steady]
    for nth, commands in halve(-1, len(commits) - 1, steady):
        if nth:
            yield nth, f"fails `{'`, `'.join(commands)}`: {logs[nth]}"
        else:
            unexplained += [f"`{command}` fails on {commits[0][:8]} already" for command in commands]
    if unexplained:
        raise Stop(f"no branch explains this, so it is a bug to mend first: {'; '.join(unexplained)}")
