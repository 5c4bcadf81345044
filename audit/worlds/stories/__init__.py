"""The worlds that are told act by act. They know more of each act than others do, so the judge asks more of them: see judge/strict.py."""

from world import World

from ..common import WORLDS
from .busy_gateway import BusyGateway
from .conversations import Checkpoint, Conversations
from .crowd import Crowd
from .liars import Liars
from .probes import Probes
from .small import Friends, LongAnswers, LongPrompts, Slow, Trio
from .story import Story

STORIES: dict[str, type[Story]] = {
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
    "probes": Probes,
}


def add(name: str, story: type[Story]) -> None:
    async def tell(w: World) -> None:
        await story(w).tell()
        w.story["is_told"] = True

    tell.__doc__ = story.__doc__
    WORLDS[name] = tell


for entry in STORIES.items():
    add(*entry)
