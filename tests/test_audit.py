"""The steady worlds of the audit. The others find races, or bugs that are still open: see audit/README.md."""

import hashlib
import subprocess
import sys
from pathlib import Path

import pytest
from gating.machine import cores
from harness import ENVIRONMENT, RELAY

AUDIT = Path(__file__).parent.parent / "audit"
CANNOT_RUN_HERE = 3


def audit(out, *arguments):
    command = [sys.executable, "-B", AUDIT, f"--relay={RELAY}", f"--out={out}", *arguments]
    run = subprocess.run(command, env=ENVIRONMENT, stdout=subprocess.PIPE, text=True, timeout=600)
    if run.returncode == CANNOT_RUN_HERE:
        pytest.skip(run.stdout)
    assert run.returncode == 0, run.stdout
    return run.stdout


def test_the_list_of_promises_is_as_it_was_frozen():
    text = (AUDIT / "PROMISES.md").read_text(encoding="utf-8").partition("\n# What has been promised since")[0]
    assert hashlib.sha256(text.encode()).hexdigest() == "a2905ca1886928c3f7e0313eadf6696591f56f8d4c79810ca57125fcac2915b2"


def test_every_api_keeps_every_promise_while_peers_fail(tmp_path):
    assert "HELD" in audit(tmp_path, "apis")


def test_a_calm_world_is_exact_and_every_forgery_of_its_record_is_caught(tmp_path):
    # Its verified sessions may be told a false reason at the restart, by the luck of the run. So reasons are left out.
    assert "forgeries caught" in audit(tmp_path, "calm", "--only=B1,B2,B3,1,2,3,21,22,24,38,45,46,54,61")


def test_stored_answers_commands_hang_ups_fields_folders_and_patience_keep_their_promises(tmp_path):
    # These mostly wait, so even two cores can run two at once.
    jobs = max(2, cores() // 4)
    assert "HELD" in audit(tmp_path, f"--jobs={jobs}", "patience", "stored", "commands", "hangups", "fields", "folders")


@pytest.mark.parametrize(("asked", "began", "breaches"), [(24, 26, 0), (25.5, 26, 1), (22, 24, 1)])
def test_a_fallback_is_judged_by_when_it_can_have_been_decided(monkeypatch, asked, began, breaches):
    # The second holder is back at 20, the survivor leaves at 25.8, and the notice arrives at 26.
    monkeypatch.syspath_prepend(AUDIT)
    from judge.truth import Truth
    from judge.verifying import judge_survivors
    from verdict import Verdict

    run = {"kind": "peer", "started": 0, "ready": 0, "spans": [[0, None, 0, 1]], "paused": [], "position": 0}
    ends = {"survivor": (25.8, "term"), "second": (None, None)}
    nodes = [{**run, "peer": name, "host": name, "ended": at, "exited": at, "ended_by": how} for name, (at, how) in ends.items()]
    notes = [{"event": "unverified", "blocks": [[0, 1]]}, {"event": "route", "chain": [["survivor", 0, 1]]}]
    session = {"id": 0, "tag": "", "via": "stream", "host": "gw", "client": 2, "asked": asked, "began": began}
    session["notes"] = [{**note, "at": 26, "after": 0} for note in notes]
    cut = {"a": ["second"], "b": None, "t0": 10, "t1": 20}
    verdict, record = Verdict(), {"blocks": 1, "nodes": nodes, "cuts": [cut], "late": [], "sessions": [session]}
    judge_survivors(verdict, Truth(record), session)
    assert verdict.count("86") == breaches


@pytest.mark.parametrize(
    ("away_s", "silent_s", "fate", "breaches"),
    [(4.1, 0.014, "cut", 0), (4.1, 1.5, "cut", 1), (2, 0.014, "cut", 1), (4.1, 0.014, "killed", 1), (4.1, 0.014, "cut, and a liar", 1)],
)
def test_a_fallback_may_have_counted_on_a_holder_that_has_just_fallen_silent(monkeypatch, away_s, silent_s, fate, breaches):
    # The notice arrives at 20. The first holder has been back for half a second, and its chain follows. The second has been lost for `silent_s`.
    monkeypatch.syspath_prepend(AUDIT)
    from judge.truth import Truth
    from judge.verifying import judge_survivors
    from verdict import Verdict

    run = {"kind": "peer", "started": 0, "ready": 0, "spans": [[0, None, 0, 1]], "paused": [], "position": 0}
    nodes = [{**run, "peer": name, "host": name, "ended": None, "ended_by": None, "exited": None} for name in ["first", "second"]]
    cuts = [{"a": ["first"], "b": None, "t0": 19.5 - away_s, "t1": 19.5}]
    if fate == "killed":
        nodes[1].update(ended=20 - silent_s, exited=20 - silent_s, ended_by="kill")
    else:
        cuts.append({"a": ["second"], "b": None, "t0": 20 - silent_s, "t1": 40})
    session = {"id": 0, "tag": "", "via": "stream", "host": "gw", "client": 2, "asked": 1, "began": 2}
    session["notes"] = [{"event": "unverified", "blocks": [[0, 1]], "at": 20, "after": 9}, {"event": "route", "chain": [["first", 0, 1]], "at": 21, "after": 9}]
    if "liar" in fate:
        session["notes"].insert(0, {"event": "liar", "peer": "second", "at": 16, "after": 9})
    verdict, record = Verdict(), {"blocks": 1, "nodes": nodes, "cuts": cuts, "late": [], "sessions": [session]}
    judge_survivors(verdict, Truth(record), session)
    assert verdict.count("86") == breaches
