"""What was done to the swarm, and what each client sent and got. Times are seconds from the start."""

import json
import time

STARTED = time.monotonic()


def now():
    return round(time.monotonic() - STARTED, 3)


class Record:
    """Lines of JSON, each with a `type` and a time `t`.

    world     the fields of the `World` that was built
    node      a change of `state`: starting, up, paused, cut, leaving or down; `blocks` is what it serves.
              A start has its `disk` and the `doors` that it joins by, and an exit whether it was `locked_out`
    identity  the `peer` that a node became, on a new, an old or an empty `disk`
    session   a `request`, its `door` and API `key`, whether to `verify` it, and the `events` that came back
    act       the start of a part of the story, with the sessions then `open`
    tight     a time `until` which room or compute may truly be short
    lie       from now on, for a while, this `peer` computes wrongly
    rest      what `relay status` and the metrics said once all sessions had ended
    status    the peers that `relay status` `listed`, some time after it was `asked`
    probe     what was `expected` and what was `got`, when a `promise` was tried once
    lag       the audit itself woke `late`: the machine was busy
    """

    def __init__(self, lines=()):
        self.lines = list(lines)

    def add(self, type, **fields):
        line = {"type": type, "t": now(), **fields}
        self.lines.append(line)
        return line

    def all(self, type):
        return [line for line in self.lines if line["type"] == type]

    def write(self, path):
        path.write_text("".join(json.dumps(line) + "\n" for line in list(self.lines)))

    @classmethod
    def read(cls, path):
        return cls(json.loads(line) for line in path.read_text().splitlines())


def events(session, *kinds):
    return [event for event in session["events"] if event["event"] in kinds]
