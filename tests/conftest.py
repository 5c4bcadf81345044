import pytest
from harness import Swarm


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
