"""What a person sees on a terminal, and what a pipe gets."""

import contextlib
import json
import os
import pty
import re
import select
import signal
import subprocess
import termios
from pathlib import Path

import pyte
import pytest
from harness import ENVIRONMENT, PATIENCE, RELAY, Process, reference, run, until

ROWS, COLUMNS = 50, 72


class Terminal:
    """Runs a command on a terminal emulator."""

    def __init__(self, *args):
        self.screen = pyte.Screen(COLUMNS, ROWS)
        self.emulator = pyte.ByteStream(self.screen)
        self.ours, theirs = pty.openpty()
        termios.tcsetwinsize(theirs, (ROWS, COLUMNS))
        environment = {**ENVIRONMENT, "TERM": "xterm"}
        # With a controlling terminal, a typed Ctrl-C becomes a signal.
        command = ["setsid", "--ctty", RELAY, *args]
        self.child = subprocess.Popen(command, env=environment, stdin=theirs, stdout=theirs, stderr=theirs)
        os.close(theirs)
        # `select` cannot take a descriptor beyond 1,023.
        self.output = select.poll()
        self.output.register(self.ours, select.POLLIN)

    def text(self):
        return "\n".join(line.rstrip() for line in self.screen.display).rstrip()

    def until(self, pattern):
        while not re.search(pattern, self.text()):
            assert self.output.poll(PATIENCE * 1000), self.text()
            self.emulator.feed(os.read(self.ours, 65536))

    def type(self, keys):
        os.write(self.ours, keys.encode())

    def kill(self):
        self.child.kill()
        print(self.text())


def test_a_terminal_shows_the_chain_the_pace_and_a_repair_below_unbroken_text(swarm):
    first, victim = swarm.serve("0..4", "--step-ms 2"), swarm.serve("4..8", "--step-ms 2")
    with contextlib.ExitStack() as cleanup:
        terminal = Terminal("generate", "--join", swarm.join, "--ids", "1,2", "--max-tokens", "300")
        cleanup.callback(terminal.kill)
        terminal.until(
            rf"chain: {first.peer[-6:]} 0..4 > {victim.peer[-6:]} 4..8\n.* tokens, 0 repairs, [\d.]+ms a token"
        )

        victim.kill()
        terminal.until("stalled: waiting")
        heir = swarm.serve("4..8", "--step-ms 2")
        terminal.until(r"1 repair, [\d.]+ms a token")
        expected = reference([1, 2], 300)
        terminal.until("allows more")

    tokens, summary = terminal.text().split("\n\n")
    assert list(map(int, tokens.split())) == expected["tokens"]
    assert re.fullmatch(
        rf"repaired after token \d+: {heir.peer[-6:]} took over 4..8\n"
        rf"chain: {first.peer[-6:]} 0..4 > {heir.peer[-6:]} 4..8\n"
        rf"done: 300 tokens, (?:[\d.]+ a trip, )?[\d.]+ms a token, digest {expected['digest']}\n"
        r"cut short at 300 tokens; --max-tokens allows more",
        summary,
    )


def test_a_chat_edits_lines_recalls_them_and_survives_an_interrupted_answer(swarm):
    swarm.serve("0..8", "--step-ms 2")
    with contextlib.ExitStack() as cleanup:
        terminal = Terminal("chat", "--join", swarm.join, "--no-history", "--max-tokens", "5000")
        cleanup.callback(terminal.kill)
        terminal.until(">>>$")
        terminal.type("fish\x01lantern\r")  # Ctrl-A goes to the start of the line.
        terminal.until(r"(?s)>>> lanternfish\n.*ms a token")
        terminal.type("\x03")
        terminal.until(">>>$")
        terminal.type("\x1b[A")
        terminal.until(">>> lanternfish$")
        terminal.type("\r")
        terminal.until(r"(?s)lanternfish\n.*>>> lanternfish\n.*ms a token")
        terminal.type("\x03")
        terminal.until(">>>$")
        terminal.type("\x04")
        assert terminal.child.wait(PATIENCE) == 0


def test_an_interrupted_answer_leaves_no_line_twice(swarm):
    # With a token a second, the answer is still on its first line at Ctrl-C.
    swarm.serve("0..8", "--step-ms 100")
    with contextlib.ExitStack() as cleanup:
        terminal = Terminal("chat", "--join", swarm.join, "--no-history", "--seed", "1")
        cleanup.callback(terminal.kill)
        terminal.until(">>>$")
        terminal.type("lanternfish\r")
        terminal.until("s a token$")
        rows = terminal.screen.cursor.y
        terminal.type("\x03")
        terminal.until(r"\n>>>$")
        # Of the answer, a blank line, the chain and the pace, only the first is left above the prompt.
        assert terminal.screen.cursor.y == rows - 2


def test_a_lab_run_ends_in_a_table(tmp_path):
    scenario = Path(__file__).parent.parent / "scenarios" / "smoke.toml"
    with contextlib.ExitStack() as cleanup:
        terminal = Terminal("lab", "run", scenario, "--simulate", "--out", tmp_path)
        cleanup.callback(terminal.kill)
        terminal.until(r"median +p99\n  a token +[\d.]+ +[\d.]+\n")


def test_a_pipe_gets_only_the_tokens_and_plain_notes(gateway):
    piped = run("generate", "--join", gateway.address, "--ids", "1,2", "--max-tokens", "50", text=True)
    assert piped.stdout == " ".join(map(str, reference([1, 2], 50)["tokens"])) + "\n"
    assert re.fullmatch(r"route: [\w.> ]+\ndone: 50 tokens, (?:[\d.]+ a trip, )?digest \w+\ncut short.*\n", piped.stderr)


def test_bash_completes_commands_and_flags():
    script = run("completions", "bash", text=True).stdout

    def complete(*words):
        ask = f"COMP_WORDS=(relay {' '.join(words)}); COMP_CWORD={len(words)}; _relay relay {words[-1]} relay"
        return subprocess.check_output(
            "bash", input=f"{script}\n{ask}; echo ${{COMPREPLY[@]}}", text=True
        ).split()

    assert complete("gat") == ["gateway"]
    assert complete("gateway", "--api") == ["--api-key"]


def test_peers_go_by_their_names(actor):
    piped = lambda: run("generate", "--join", actor.address, "--chat", "Hello", text=True).stderr
    # A name that is slow to come does not hold an answer up.
    until(lambda: "route: Ada 0..4 > Ben 4..8" in piped())


def test_a_plan_says_what_is_missing_and_its_spans_are_those_that_peers_take(swarm, actor_folder):
    plan = lambda *memory: json.loads(run("plan", "--json", actor_folder, *memory).stdout)
    short = plan("92MB", "1MB")
    [span, none] = [machine["span"] for machine in short["machines"]]
    assert (none, short["fits"], short["unheld"], short["speed"]) == (0, False, 8 - span, None)
    assert swarm.keep(Process(f"serve --model {actor_folder} --memory 92MB")).until("offer")["span"] == span

    whole = plan("92MB", str(short["missing_bytes"]))
    assert (whole["fits"], whole["standbys"], whole["hops"]) == (True, 0, 2) and whole["speed"]["token_ms"] > 30
    assert "It fits, with 1 standby" in run("plan", actor_folder, "1GB,1GB", text=True).stdout


def test_a_chat_answers_every_line_that_is_typed_ahead_and_outlasts_a_stray_byte(swarm, request):
    swarm.serve("0..8")
    terminal = Terminal("chat", "--join", swarm.join, "--no-history", "--max-tokens", "1")
    request.addfinalizer(terminal.kill)
    terminal.until(">>>$")
    terminal.type("one\rtwo\rthree\r")
    terminal.until("(?s)>>> one\n.*>>> two\n.*>>> three\n.*>>>$")
    os.write(terminal.ours, b"caf\xff")
    terminal.until(">>> caf\ufffd$")
    terminal.type(" au lait\r")
    terminal.until("(?s)>>> caf\ufffd au lait\n.*>>>$")
    assert terminal.text().count("cut short") == 4


def test_what_is_typed_or_pasted_during_an_answer_is_asked_whole(swarm, request, tmp_path, monkeypatch):
    swarm.serve("0..8", "--step-ms 20")
    monkeypatch.setitem(ENVIRONMENT, "XDG_CACHE_HOME", str(tmp_path))
    terminal = Terminal("chat", "--join", swarm.join, "--max-tokens", "20", "--draft", "none")
    request.addfinalizer(terminal.kill)
    terminal.until(">>>$")
    terminal.type("one\r")
    terminal.until(r"(?s)>>> one\n.*\S")
    paste = "word " * 1000 + "\rEND"
    terminal.type(f"caf\xe9\x7fe\r\x1b[200~{paste}\x1b[201~\r")
    terminal.until("(?s)END\n.*>>>$")
    assert (tmp_path / "relay/chat-history").read_text().splitlines()[1:] == ["one", "cafe", paste.replace("\r", "\\n")]


def test_stopping_an_answer_keeps_what_was_typed_during_it(swarm, request):
    swarm.serve("0..8", "--step-ms 20")
    terminal = Terminal("chat", "--join", swarm.join, "--no-history", "--max-tokens", "1000", "--draft", "none")
    request.addfinalizer(terminal.kill)
    terminal.until(">>>$")
    terminal.type("one\r")
    terminal.until(r"(?s)>>> one\n.*\S")
    terminal.type("my next question\x03")
    terminal.until(">>> my next question$")


def test_a_history_that_is_a_link_stays_one(swarm, request, tmp_path, monkeypatch):
    swarm.serve("0..8")
    monkeypatch.setitem(ENVIRONMENT, "XDG_CACHE_HOME", str(tmp_path))
    link = tmp_path / "relay/chat-history"
    link.parent.mkdir()
    link.symlink_to("../vault")
    terminal = Terminal("chat", "--join", swarm.join, "--max-tokens", "1")
    request.addfinalizer(terminal.kill)
    terminal.until(">>>$")
    terminal.type("one\r")
    terminal.until("(?s)>>> one\n.*>>>$")
    assert link.is_symlink() and (tmp_path / "vault").read_text().splitlines()[1:] == ["one"]


@pytest.mark.parametrize("is_answering", [False, True])
def test_a_chat_that_is_terminated_leaves_the_terminal_as_it_was(swarm, request, is_answering):
    swarm.serve("0..8", "--step-ms 2")
    terminal = Terminal("chat", "--join", swarm.join, "--no-history", "--max-tokens", "5000")
    request.addfinalizer(terminal.kill)
    terminal.until(">>>$")
    if is_answering:
        terminal.type("one\r")
        terminal.until("ms a token")
    usual = termios.ECHO | termios.ICANON
    assert termios.tcgetattr(terminal.ours)[3] & usual == 0
    terminal.child.terminate()
    assert terminal.child.wait(PATIENCE) == -signal.SIGTERM
    assert termios.tcgetattr(terminal.ours)[3] & usual == usual
