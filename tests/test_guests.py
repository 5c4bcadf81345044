"""A peer that is reached through a relay, when the relay was away or is thin. All run at once."""

import time

import pytest
from harness import MODEL, until
from world import LONGEST_PAUSE, all_at_once, check


def an_advert_that_nobody_took_is_written_once_somebody_answers(world):
    founder = world.serve(world.internet.server(), f"--model {MODEL} --span 0 --listen 0.0.0.0:4001 --no-gossip")
    world.flags = f"--join {founder.latest('listening')['address']} --no-gossip"
    guest, client = world.serve(world.internet.home(is_punchable=False), "--blocks 0..8"), world.internet.server()
    world.until_served(client, [guest])
    founder.child.kill()
    # Long enough for one of the guest's announcements.
    time.sleep(52)
    world.type(founder.machine, founder.args).latest("listening")
    until(lambda: guest.latest("listening")["peer"] in world.status(client), LONGEST_PAUSE)
    check(world.generate(client, 1))


STORIES = [an_advert_that_nobody_took_is_written_once_somebody_answers]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_a_guest(running, story):
    running(story)
