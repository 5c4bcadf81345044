import resource

import pytest
from actor import write_actor
from harness import Swarm
from talker import write_talker

pytest_plugins = ["skips", "progress"]


def pytest_addoption(parser):
    parser.addoption("--delay-ms", type=float, default=0, help="each way across test_nat.py's internet")
    parser.addoption("--sessions", type=int, default=6, help="in each of test_nat.py's stories")


def pytest_configure():
    """test_nat.py's stories together keep over 1,024 files open, which is the usual limit."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 < soft < 4096:
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard if 0 < hard < 4096 else 4096, hard))


@pytest.fixture
def swarm():
    with Swarm() as swarm:
        yield swarm


@pytest.fixture(scope="session")
def gateway():
    """A gateway to a calm swarm, for the tests that break nothing."""
    with Swarm() as swarm:
        swarm.serve("0..4")
        swarm.serve("4..8")
        yield swarm.gateway()


@pytest.fixture(scope="session")
def talker_folder(tmp_path_factory):
    return write_talker(tmp_path_factory.mktemp("models") / "talker")


@pytest.fixture(scope="session")
def talker(talker_folder):
    """A gateway to a calm swarm whose model has a tokenizer, a chat template with tools, and an end token."""
    with Swarm(talker_folder) as swarm:
        swarm.serve("0..4")
        swarm.serve("4..8")
        gateway = swarm.gateway()
        gateway.folder = talker_folder
        yield gateway


@pytest.fixture(scope="session")
def actor_folder(tmp_path_factory):
    return write_actor(tmp_path_factory.mktemp("models") / "actor")


@pytest.fixture(scope="session")
def actor(actor_folder):
    """A gateway to a calm swarm whose model greets, calls tools and reports their results."""
    with Swarm(actor_folder) as swarm:
        swarm.serve("0..4", "--name Ada")
        swarm.serve("4..8", "--name Ben")
        yield swarm.gateway()
