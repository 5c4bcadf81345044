"""What a person sees on a terminal, and what a pipe gets."""

import contextlib
import os
import pty
import re
import select
import subprocess
import termios

import pyte
from harness import ENVIRONMENT, PATIENCE, RELAY, reference, run

ROWS, COLUMNS = 50, 72


class Terminal:
    """Runs a command on a terminal emulator."""

    def __init__(self, *args):
        self.screen = pyte.Screen(COLUMNS, ROWS)
        self.emulator = pyte.ByteStream(self.screen)
        self.ours, theirs = pty.openpty()
        termios.tcsetwinsize(theirs, (ROWS, COLUMNS))
        environment = {**ENVIRONMENT, "TERM": "xterm"}
        self.child = subprocess.Popen([RELAY, *args], env=environment, stdout=theirs, stderr=theirs)
        os.close(theirs)

    def text(self):
        return "\n".join(line.rstrip() for line in self.screen.display).rstrip()

    def until(self, pattern):
        while not re.search(pattern, self.text()):
            assert select.select([self.ours], [], [], PATIENCE)[0], self.text()
            self.emulator.feed(os.read(self.ours, 65536))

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
        terminal.until(expected["digest"])

    tokens, summary = terminal.text().split("\n\n")
    assert list(map(int, tokens.split())) == expected["tokens"]
    assert re.fullmatch(
        rf"repaired after token \d+: {heir.peer[-6:]} took over 4..8\n"
        rf"chain: {first.peer[-6:]} 0..4 > {heir.peer[-6:]} 4..8\n"
        rf"done: 300 tokens, [\d.]+ms a token, digest {expected['digest']}",
        summary,
    )


def test_a_pipe_gets_only_the_tokens_and_plain_notes(gateway):
    piped = run("generate", "--join", gateway.address, "--ids", "1,2", "--max-tokens", "50", text=True)
    assert piped.stdout == " ".join(map(str, reference([1, 2], 50)["tokens"])) + "\n"
    assert re.fullmatch(r"route: [\w.> ]+\ndone: 50 tokens, digest \w+\n", piped.stderr)


def test_bash_completes_commands_and_flags():
    script = run("completions", "bash", text=True).stdout

    def complete(*words):
        ask = f"COMP_WORDS=(relay {' '.join(words)}); COMP_CWORD={len(words)}; _relay relay {words[-1]} relay"
        return subprocess.check_output(
            "bash", input=f"{script}\n{ask}; echo ${{COMPREPLY[@]}}", text=True
        ).split()

    assert complete("gat") == ["gateway"]
    assert complete("gateway", "--api") == ["--api-key"]
