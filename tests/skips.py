"""A skipped test has shown nothing. Each is named in the summary, and with `--forbid-skips` it fails the run unless it is excused here."""

import errno
import os
import platform
import shutil
from pathlib import Path

# What scripts/test installs for the tests in network namespaces.
NETWORK_TOOLS = ["ip", "ss", "nft"]
# How those tools pass on a refusal by the kernel. A mistake in our own rules or code is reported in other words.
REFUSALS = [*map(os.strerror, errno.errorcode), "Unknown device type", "the sandbox failed"]

# `cargo test` leaves these out, and says so. tests/test_skips.py sees to it that there are no others.
IGNORED_IN_RUST = {
    "of_a_message_and_of_a_connection": "a measurement, which asserts nothing",
    "of_a_row": "a measurement, which asserts nothing",
    "real_shapes": "a measurement, which needs a GPU",
    "bulk_and_steps_on_one_connection": "a measurement, which asserts nothing",
    "the_first_message_after_a_cut_of_any_length_is_answered_in_about_a_second": "it must be started in a namespace of its own",
}


def can_install():
    """Whether scripts/test installs Debian's packages on this machine."""
    release = Path("/etc/os-release")
    return os.geteuid() == 0 and release.exists() and "ID=debian" in release.read_text().splitlines()


def excuse(reason):
    """Why nothing that scripts/test can do would have let a test run that was skipped for this reason. None if it is not so."""
    if "namespaces" in reason and all(map(shutil.which, NETWORK_TOOLS)):
        return "the tools are there, and the kernel refuses" if any(words in reason for words in REFUSALS) else None
    if ("namespaces" in reason or "miniupnpd" in reason) and not can_install():
        return "only root on Debian can have the tools installed"
    if "a second user" in reason and os.geteuid() != 0:
        return "only root can be another user"
    if "NVIDIA" in reason and platform.machine() != "x86_64":
        return "there is no such package for this processor"
    return None


def pytest_addoption(parser):
    parser.addoption("--forbid-skips", action="store_true", help="fail if a test is skipped that tests/skips.py does not excuse")
    parser.addoption("--list-skips", type=Path, metavar="FILE", help="write a line here for each skipped test")


def pytest_sessionfinish(session):
    if hasattr(session.config, "workerinput"):
        return
    skips = list(judged(session.config))
    if not session.exitstatus and any(is_failure for _, is_failure in skips):
        session.exitstatus = 1
    if path := session.config.option.list_skips:
        path.write_text("".join(f"== {line}\n" for line, _ in skips))


def pytest_terminal_summary(terminalreporter, config):
    for line, _ in judged(config):
        terminalreporter.write_sep("!", red=True, bold=True)
        terminalreporter.write_line(line, red=True, bold=True)


def reason_of(report):
    return " ".join(report.longrepr[2].split())


def is_forbidden(report, config):
    return config.option.forbid_skips and report.skipped and not hasattr(report, "wasxfail") and not excuse(reason_of(report))


def judged(config):
    """A line for each skipped test, and whether it fails the run."""
    for report in config.pluginmanager.get_plugin("terminalreporter").stats.get("skipped", []):
        reason = reason_of(report)
        why = excuse(reason)
        is_failure = is_forbidden(report, config)
        yield f"{'FAILED, ' * is_failure}NOT TESTED: {report.nodeid}: {reason} ({why or 'no excuse'})", is_failure
