"""Runs a Windows build under Wine, in a swarm of Linux nodes, and holds it to the Linux single-machine run.

Usage: check-windows.py LINUX_BINARY WINDOWS_BINARY. scripts/check-platforms builds both and runs this.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

LINUX, WINDOWS = [sys.argv[1]], ["wine", sys.argv[2]]
PROMPT, TOKENS = "Lanternfish", 200
SAMPLING = ["--max-tokens", str(TOKENS), "--seed", "7", "--temperature", "0.8"]

# Rust's standard library takes its random numbers from this library of Windows 10's, which Wine 8.0 lacks.
PROCESS_PRNG = """
#include <windows.h>
#include <ntsecapi.h>
__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE bytes, SIZE_T count) { return RtlGenRandom(bytes, count); }
"""


def set_up_wine(folder, cleanup):
    os.environ.update(WINEPREFIX=f"{folder}/wine", WINEDEBUG="-all", XDG_CACHE_HOME=folder, XDG_STATE_HOME=f"{folder}/state")
    subprocess.run(["wine", "wineboot", "--init"], check=True, stderr=subprocess.DEVNULL)
    cleanup.callback(subprocess.run, ["wineserver", "--kill"])
    library = Path(folder, "wine/drive_c/windows/system32/bcryptprimitives.dll")
    if not library.exists():
        compile = ["x86_64-w64-mingw32-gcc", "-shared", "-o", library, "-xc", "-"]
        subprocess.run(compile, input=PROCESS_PRNG, text=True, check=True)


class Node:
    def __init__(self, cleanup, relay, *args, stdin=b""):
        self.child = subprocess.Popen([*relay, *args, "--json", "-q"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        cleanup.callback(self.child.kill)
        with self.child.stdin:
            self.child.stdin.write(stdin)

    def until(self, name):
        for event in map(json.loads, self.child.stdout):
            assert event["event"] != "error", event
            if event["event"] == name:
                return event
        raise AssertionError(f"{self.child.args} ended before `{name}`")


def check(folder, cleanup):
    # A real checkpoint, so that the Windows nodes fetch, write and read weights too.
    model = f"{folder}/tiny"
    subprocess.run([*LINUX, "export", "-q", "--model", "seeded:8", model], check=True)

    def reference(relay, prompt):
        question = json.dumps({"prompt": prompt, "max_tokens": TOKENS, "seed": 7, "temperature": 0.8})
        return json.loads(subprocess.check_output([*relay, "reference", "--model", model], input=question.encode()))["digest"]

    def agree(what, digest, expected):
        assert digest == expected, f"{what}: {digest}, and Linux alone gives {expected}"
        print(f"{what}: {digest}")

    join = ["--join", Node(cleanup, LINUX, "serve", "--model", model, "--blocks", "0..4").until("listening")["address"]]

    def serve(relay, name):
        peer = Node(cleanup, relay, "serve", *join, "--blocks", "4..8", "--step-ms", "5", "--name", name, "--data", f"{folder}/{name}")
        while all((it.get("name"), it["state"]) != (name, "serving") for it in Node(cleanup, LINUX, "status", *join).until("status")["peers"]):
            assert peer.child.poll() is None, f"{name} has ended"
            time.sleep(0.2)
        return peer

    expected = reference(LINUX, PROMPT)
    agree("Windows alone", reference(WINDOWS, PROMPT), expected)

    doomed = serve(LINUX, "linux")
    session = Node(cleanup, LINUX, "generate", *join, PROMPT, *SAMPLING)
    session.until("token")
    doomed.child.kill()
    serve(WINDOWS, "windows")
    session.until("route")
    agree("a Windows peer takes over from a killed Linux peer", session.until("done")["digest"], expected)

    agree("generate", Node(cleanup, WINDOWS, "generate", *join, PROMPT, *SAMPLING).until("done")["digest"], expected)
    chat = Node(cleanup, WINDOWS, "chat", *join, *SAMPLING, stdin=f"{PROMPT}\r\n".encode())
    agree("chat", chat.until("done")["digest"], reference(LINUX, [{"role": "user", "content": PROMPT}]))

    url = Node(cleanup, WINDOWS, "gateway", *join, "--http", "127.0.0.1:0").until("ready")["http"]
    body = json.dumps({"prompt": PROMPT, "max_tokens": TOKENS, "seed": 7, "temperature": 0.8}).encode()
    agree("gateway", json.load(urllib.request.urlopen(f"{url}/v1/completions", body))["digest"], expected)


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, contextlib.ExitStack() as cleanup:
    set_up_wine(folder, cleanup)
    check(folder, cleanup)
