"""Runs jobs, each as a process of its own, so that one which panics or runs out of memory takes no other with it."""

import hashlib
import json
import os
import subprocess
import sys
import tempfile
import time

from . import machine
from .rules import Result
from .schedule import Schedule

# Of a failed job's stderr. A panic's message is in its last lines.
ERROR_LINES = 4


class Runner:
    def __init__(self, binary, root, scenarios, cores, results_file=None):
        self._binary, self._root, self._scenarios, self._cores = binary.resolve(), root, scenarios, cores
        self._binary_hash = hashlib.sha256(binary.read_bytes())
        self._results_file = results_file
        lines = results_file.read_text().splitlines() if results_file and results_file.exists() else []
        self._kept = {line["fingerprint"]: line["scores"] for line in map(json.loads, lines)}

    def run(self, jobs, is_enough=lambda result: False):
        """The jobs' results. After one that `is_enough`, the rest are given up."""
        results = [Result(job, self._kept[mark]) for job in jobs if (mark := self._fingerprint(job)) in self._kept]
        waiting = set(jobs) - {result.job for result in results}
        schedule = Schedule(waiting, self._scenarios, self._cores, machine.memory_mb())
        running = {}
        try:
            while len(results) < len(jobs) and not any(map(is_enough, results)):
                for job, threads in iter(schedule.start, None):
                    run = _Run(job, threads, schedule.niceness(job), self._binary, self._root)
                    running[run.process.pid] = run
                pid, status, usage = os.wait4(-1, 0)
                run = running.pop(pid)
                schedule.end(run.job)
                results.append(run.result(status))
                cost = {"cpu_s": round(usage.ru_utime + usage.ru_stime), "memory_mb": usage.ru_maxrss >> 10}
                self._keep(results[-1], cost)
                print(
                    f"{len(results)} of {len(jobs)}: {run.job} took {time.monotonic() - run.began:.0f} s,",
                    f"{cost['cpu_s']} s of CPU and {cost['memory_mb']} MB",
                    file=sys.stderr,
                )
        finally:
            for run in running.values():
                run.process.kill()
                run.process.wait()
        return sorted(results, key=lambda result: result.job)

    def _fingerprint(self, job):
        """A simulation's result follows from the binary, the scenario and the job alone."""
        digest = self._binary_hash.copy()
        digest.update((self._root / f"scenarios/{job.scenario}.toml").read_bytes() + str(job).encode())
        return digest.hexdigest()[:16]

    def _keep(self, result, cost):
        if self._results_file and result.scores:
            line = {"job": str(result.job), "fingerprint": self._fingerprint(result.job), **cost, "scores": result.scores}
            with self._results_file.open("a") as file:
                file.write(json.dumps(line) + "\n")


class _Run:
    """One job's process."""

    def __init__(self, job, threads, niceness, binary, root):
        self.job, self.began = job, time.monotonic()
        self._stdout, self._stderr = (tempfile.TemporaryFile("w+", errors="replace") for _ in range(2))
        # No `RELAY_*` variable may change what is run.
        environment = {"RAYON_NUM_THREADS": str(threads)}
        self.process = subprocess.Popen(
            [binary, *job.arguments()],
            cwd=root,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=self._stdout,
            stderr=self._stderr,
            preexec_fn=lambda: os.nice(niceness),
        )

    def result(self, wait_status):
        code = self.process.returncode = os.waitstatus_to_exitcode(wait_status)
        stdout, stderr = map(_lines, [self._stdout, self._stderr])
        # A run that broke a promise exits 1, and still ends with its scores.
        if code in (0, 1) and stdout:
            result = Result(self.job, json.loads(stdout[-1]))
            if code == 0 or result.broken:
                return result
        return Result(self.job, {}, error=f"exit status {code}: {' | '.join(stderr[-ERROR_LINES:])}")


def _lines(file):
    with file:
        file.seek(0)
        return file.read().splitlines()
