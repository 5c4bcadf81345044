"""The worlds that `judge` holds to the promises. Each but the stories is one function, and takes under 4 minutes and about one core.

The model is `seeded:12` unless a world says otherwise, and its peers' costs are emulated. Never change a world's load, timing or
limits because it fails: add another.
"""

import asyncio
import collections
import json
import shutil
import signal

from judge import judge, unnoticed
from judge.story_forgeries import unnoticed_in_story
from reference import reference
from world import World

# Each adds to WORLDS.
from . import commands, copies, cuts, defaults, departed, drafts, faults, hostile, intruders, promptness, public  # noqa: F401
from . import requests, routers, scarcity, sharing, steering, stories, streams, uplinks, volunteers  # noqa: F401
from .common import WORLDS

LIMIT_S, STORY_LIMIT_S = 225, 1200
# The tokens that may have followed a hang-up, as far as a follow-up could repeat them by chance.
AHEAD = 4
SAMPLING = (
    "prompt",
    "messages",
    "response_format",
    "min_p",
    "seed",
    "temperature",
    "top_k",
    "top_p",
    "repetition_penalty",
    "frequency_penalty",
    "presence_penalty",
    "logit_bias",
    "interventions",
)


def run(relay, name, seed, out):
    """Leaves the record, and the logs that are not empty."""
    record = asyncio.run(live(relay, name, seed, str(out)))
    add_reference(relay, record)
    for entry in out.iterdir():
        if entry.is_dir():
            shutil.rmtree(entry)
        elif entry.stat().st_size == 0:
            entry.unlink()
    (out / "record.json").write_text(json.dumps(record))


async def live(relay, name, seed, folder):
    w = World(relay, name, seed, folder)
    story = asyncio.create_task(WORLDS[name](w))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, story.cancel)
    try:
        await asyncio.wait([story], timeout=STORY_LIMIT_S if name in stories.STORIES else LIMIT_S)
        story.result() if story.done() else story.cancel()
    finally:
        text = await w.close()
    return json.loads(text)


def add_reference(relay, record):
    """Gives each session with tokens what `relay reference` makes of the same request."""
    started = [s for s in record["sessions"] if s["tokens"] or "messages" in s["ask"]]
    asks = [
        {
            **{k: s["ask"][k] for k in SAMPLING if k in s["ask"]},
            "claimed": s["tokens"],
            "max_tokens": s["ask"]["max_tokens"] if s["outcome"] == "done" else min(len(s["tokens"]) + AHEAD, s["ask"]["max_tokens"]),
        }
        for s in started
    ]
    for s, answer in zip(started, reference(relay, record["model"], asks), strict=True):
        s["right"] = {k: answer[k] for k in ("tokens", "digest")}
        if "messages" in s["ask"]:
            s["ask"]["prompt"] = answer["prompt"]
        s["ahead"] = answer["tokens"][len(s["tokens"]) :]


def verdict_on(name, out):
    record = json.loads((out / "record.json").read_text())
    verdict, sessions = judge(record), record["sessions"]
    verdict.totals.update(
        sessions=len(sessions),
        tokens=sum(len(s["tokens"]) for s in sessions),
        faults=sum(len(fault[2]) for fault in record["faults"]),
    )
    verdict.summary, verdict.errors = list(describe(record, verdict.totals)), list(record["errors"])
    if forgeries := dict(unnoticed(record) if name == "calm" else unnoticed_in_story(record, judge)):
        verdict.errors += [f"a forgery went unnoticed: {what}" for what, is_missed in forgeries.items() if is_missed]
        verdict.summary += [f"{list(forgeries.values()).count(False)} of {len(forgeries)} forgeries caught"]
    return verdict


def describe(record, totals):
    late, cpu = [x for _, x in record["late"]], [x for _, x in record["cpu"]]
    peers = len({node["name"] for node in record["nodes"] if node["kind"] == "peer"})
    outcomes = collections.Counter(s["outcome"] or "still open" for s in record["sessions"])
    yield (
        f"{record['end']:.0f} s, {peers} peers, {totals['sessions']} sessions "
        f"({', '.join(f'{count} {outcome}' for outcome, count in outcomes.most_common())}), "
        f"{totals['tokens']} tokens, {totals['faults']} faults"
    )
    yield (
        f"{record['cores']} cores {sum(cpu) / max(1, len(cpu)):.0%} busy, {rank(cpu, 1):.0%} at most; each second's latest timer: "
        f"median {1000 * rank(late, 0.5):.0f} ms, p99 {1000 * rank(late, 0.99):.0f}, worst {1000 * rank(late, 1):.0f}"
    )
    if rank(late, 0.9) > 0.1 or rank(cpu, 0.9) > 0.9:
        yield "SHORT OF CPU: doubt the promises of time"


def rank(figures, quantile):
    return sorted(figures)[min(len(figures) - 1, int(quantile * len(figures)))] if figures else 0
