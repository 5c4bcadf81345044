"""Starts the longest files first, says each failure as it happens, and ends with the time that each file took."""

import shlex
from collections import Counter

import pytest
from gating import AGAIN
from skips import is_forbidden

# The summary shows which belong here. The rest follow by name.
LONGEST = [
    "test_faults.py",
    "test_audit.py",
    "test_small_disks.py",
    "test_audit_defaults.py",
    "test_dashboard.py",
    "test_kept_room.py",
    "test_batch_faults.py",
    "test_lasting_weights.py",
    "test_upgrades.py",
    "test_sandbox.py",
    "test_api.py",
    "test_stored.py",
    "test_dashboard_faults.py",
    "test_limits.py",
    "test_guests.py",
    "test_moves.py",
    "test_whole_answers.py",
    "test_web_weights.py",
    "test_cut.py",
    "test_long_stalls.py",
    "test_friends.py",
    "test_gpu.py",
    "test_routers.py",
    "test_without_founder.py",
]


class Progress:
    def __init__(self, config):
        self.config, self.seconds = config, Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[report.fspath] += report.duration
        self.pytest_collectreport(report)

    def pytest_collectreport(self, report):
        if report.failed or is_forbidden(report, self.config):
            terminal = self.config.pluginmanager.get_plugin("terminalreporter")
            terminal.write(f"\n{report.longreprtext}\n{AGAIN}scripts/run-test {shlex.quote(f'tests/{report.nodeid}')}\n", flush=True)

    def pytest_terminal_summary(self, terminalreporter):
        for file, seconds in self.seconds.most_common():
            terminalreporter.write_line(f"{seconds:5.0f} s  {file}")


def pytest_addoption(parser):
    parser.addoption("--progress", action="store_true", help="say each failure at once, and each file's time at the end")


def pytest_configure(config):
    if config.option.progress and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Progress(config))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: LONGEST.index(item.path.name) if item.path.name in LONGEST else len(LONGEST))
