"""One job as a process of its own, so that one which panics or runs out of memory takes no other with it."""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import IO

from .plan import Job
from .rules import Result

# Of a failed job's stderr. A panic's message is in its last lines.
ERROR_LINES = 4
# The allocator reserves its first arena, of a GiB, before the simulator can ask for huge pages. A small one is soon full.
FIRST_ARENA = "32MiB"


class Process:
    def __init__(self, job: Job, threads: int, niceness: int, binary: Path, root: Path) -> None:
        self.job, self.began = job, time.monotonic()
        self._stdout, self._stderr = (tempfile.TemporaryFile("w+", errors="replace") for _ in range(2))  # noqa: SIM115
        self.child = subprocess.Popen(
            [binary, *job.arguments()],
            cwd=root,
            # No `RELAY_*` variable may change what is run.
            env={"RAYON_NUM_THREADS": str(threads), "MIMALLOC_ARENA_RESERVE": FIRST_ARENA},
            stdin=subprocess.DEVNULL,
            stdout=self._stdout,
            stderr=self._stderr,
            preexec_fn=lambda: os.nice(niceness),  # noqa: PLW1509 (the gate has one thread)
        )

    def result(self, wait_status: int) -> Result:
        code = self.child.returncode = os.waitstatus_to_exitcode(wait_status)
        stdout, stderr = map(_lines, [self._stdout, self._stderr])
        # A run that broke a promise exits 1, and still ends with its scores.
        if code in (0, 1) and stdout:
            result = Result(self.job, json.loads(stdout[-1]))
            if code == 0 or result.broken:
                return result
        return Result(self.job, {}, error=f"exit status {code}: {' | '.join(stderr[-ERROR_LINES:])}")


def _lines(file: IO[str]) -> list[str]:
    with file:
        file.seek(0)
        return file.read().splitlines()
