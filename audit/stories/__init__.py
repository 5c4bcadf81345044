"""The worlds that are told act by act, and the checks that were written for them.

They know more of each act than `judge` does of a world, and so grant nothing on top of a limit. They also check reuse of
KV cache, schemas and `relay status`. A story fails if it never met what it was built for.
"""

import collections
import dataclasses
import os
import threading
import time

from network import home_at
from verdict import Verdict

from .busy_gateway import BusyGateway
from .checks import CHECKS, cached_tokens
from .conversations import Checkpoint, Conversations
from .crowd import Crowd
from .forgeries import FORGERIES, unnoticed
from .liars import Liars
from .probes import Quiet
from .record import Record, events, now
from .small import Friends, LongAnswers, LongPrompts, Slow, Trio
from .swarm import Swarm
from .truth import Truth, reference_answers

STORIES = {
    "crowd": Crowd,
    "busy-gateway": BusyGateway,
    "trio": Trio,
    "friends": Friends,
    "slow-friends": Slow,
    "long-prompts": LongPrompts,
    "long-answers": LongAnswers,
    "conversations": Conversations,
    "checkpoint": Checkpoint,
    "liars": Liars,
    "probes": Quiet,
}


def run(relay, name, seed, out):
    story, record = STORIES[name], Record()
    os.environ.update(home_at(out / "home"))
    (out / "logs").mkdir()
    world = dataclasses.replace(story.world, model=os.environ["SMOLLM2"]) if story is Checkpoint else story.world
    record.add("world", fields=dataclasses.asdict(world), must_meet=story.must_meet)
    threading.Thread(target=watch_lag, args=[record], daemon=True).start()
    swarm = Swarm(relay, out, record, world)
    try:
        story(swarm, seed).tell()
        for node in swarm.nodes:
            if node.state != "down":
                node.kill()
    finally:
        record.write(out / "record.jsonl")


def watch_lag(record):
    while True:
        due = now() + 0.1
        time.sleep(0.1)
        if now() - due > 0.05:
            record.add("lag", late=round(now() - due, 3))


def verdict_on(relay, name, out):
    record, verdict = Record.read(out / "record.jsonl"), Verdict()
    truth = Truth(record, reference_answers(relay, record))
    for check, promise in CHECKS.items():
        if truth.sessions or promise == "probes":
            verdict.checked[promise] += 1
        for line, problem in check(truth):
            verdict.broken[promise, check.__name__].append((0, f"{subject(line)}: {problem}"))
    verdict.excuses = truth.excuses.copy()
    verdict.totals.update(
        sessions=len(truth.sessions),
        tokens=sum(len(events(session, "token")) for session in truth.sessions),
        faults=sum(map(len, truth.faults.values())),
    )
    forgeries = FORGERIES.get(name, [])
    verdict.errors = list(unnoticed(truth, forgeries))
    verdict.summary = [*describe(truth), f"{len(forgeries) - len(verdict.errors)} of {len(forgeries)} forgeries caught"]
    return verdict


def subject(line):
    return "session {id} ({door})".format(**line) if line["type"] == "session" else f"at {line['t']}"


def describe(truth):
    seen = collections.Counter(
        " ".join(filter(None, [event["event"], event.get("reason"), event.get("code")]))
        for session in truth.sessions
        for event in events(session, "token", "done", "stalled", "error", "hung_up", "broken", "liar")
    )
    yield f"{len(truth.sessions)} sessions: " + ", ".join(f"{count} {what}" for what, count in sorted(seen.items()))
    verified, reusing = (sum(map(bool, map(test, truth.sessions))) for test in (lambda s: s["verify"], cached_tokens))
    yield f"{verified} were verified, and {reusing} reused KV cache"
    yield "some block had no holder: " + ", ".join(f"{since:.1f} to {until:.1f} s" for since, until in truth.holes[1:])
    late = max([0.05] + [lag["late"] for lag in truth.record.all("lag")])
    yield f"the audit's own clock was at most {late} s late; load average {os.getloadavg()[1]:.0f}"
