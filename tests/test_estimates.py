"""`replaying` says roughly how long a session has yet to wait."""

import json
import subprocess
import time

from harness import ENVIRONMENT, RELAY

PROMPT = ",".join(["1"] * 800)
# A replay takes 4 s on a quick holder, and over a minute on the slow one.
QUICK, SLOW = "--step-ms 2 --position-ms 0.6", "--step-ms 2 --position-ms 10"


class WildEstimate(Exception):
    pass


def test_an_estimate_follows_the_replay_that_will_end_first(swarm):
    first = swarm.serve("0..8", QUICK)
    ask = f"generate --json --join {swarm.join} --ids {PROMPT} --max-tokens 2000"
    with subprocess.Popen([RELAY, *ask.split()], env=ENVIRONMENT, stdout=subprocess.PIPE) as client:
        try:
            events = map(json.loads, client.stdout)
            until = lambda *kinds: next(event for event in events if event["event"] in kinds)
            until("token")
            first.kill()
            swarm.serve("0..8", SLOW)
            until("replaying")
            swarm.serve("0..8", QUICK)
            said = []
            while (event := until("replaying", "token"))["event"] == "replaying":
                said.append((time.monotonic(), event["left_s"]))
            took = [(time.monotonic() - at, left_s) for at, left_s in said]
            # In the last 3 s the quick holder is surely replaying.
            if any(seconds < 3 and left_s > 3 * seconds + 10 for seconds, left_s in took):
                raise WildEstimate(took)
        finally:
            client.kill()
