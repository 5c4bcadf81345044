"""Gets the jobs' results: those that were kept, and the others by running them."""

import os
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from . import machine
from .kept import Entry, Store
from .plan import Job, Scenario
from .process import Process
from .rules import Result, in_words
from .schedule import Schedule
from .simulator import Simulator
from .sources import digest_of


@dataclass
class Runner:
    simulator: Simulator
    root: Path
    scenarios: dict[str, Scenario]
    cores: int
    stores: list[Store]
    # Whether to run even the jobs whose results were kept.
    is_fresh: bool = False
    # Those that then gave other scores.
    unsteady: list[Job] = field(default_factory=list)

    def __post_init__(self) -> None:
        self._versions = {name: self._version(name) for name in self.scenarios}

    def run(self, jobs: list[Job], is_enough: Callable[[list[Result]], bool] = lambda results: False) -> list[Result]:
        """The jobs' results. Once those so far are enough, the rest are given up."""
        kept = {} if self.is_fresh else self._kept(jobs)
        for job, entry in kept.items():
            self._keep(job, entry)
        results, waiting = [Result(job, entry["scores"]) for job, entry in kept.items()], set(jobs) - kept.keys()
        if waiting and not is_enough(results):
            self._simulate(waiting, results, is_enough)
        return sorted(results, key=lambda result: result.job)

    def merged(self, jobs: list[Job]) -> list[Result]:
        """Runs nothing. A job that was not kept has no scores, so a lost part cannot pass the gate."""
        kept, lost = self._kept(jobs), "no file has it for this simulator and scenario"
        return [Result(job, kept[job]["scores"]) if job in kept else Result(job, {}, error=lost) for job in jobs]

    def _kept(self, jobs: list[Job]) -> dict[Job, Entry]:
        kept: dict[Job, Entry] = {}
        for store in self.stores:
            found = {job: entry for job in jobs if job not in kept and (entry := store.get(self._key(job)))}
            which = in_words(Counter(job.scenario for job in found))
            print(f"reused {len(found)} of {len(jobs)} results from {store.path}{which and ': '}{which}", file=sys.stderr)
            kept |= found
        return kept

    def _simulate(self, jobs: set[Job], results: list[Result], is_enough: Callable[[list[Result]], bool]) -> None:
        binary, total = self.simulator.binary(), len(results) + len(jobs)
        schedule = Schedule(jobs, self.scenarios, self.cores, machine.memory_mb())
        running: dict[int, Process] = {}
        try:
            while len(results) < total and not is_enough(results):
                for job, threads in iter(schedule.start, None):
                    process = Process(job, threads, schedule.niceness(job), binary, self.root)
                    running[process.child.pid] = process
                pid, status, usage = os.wait4(-1, 0)
                process = running.pop(pid)
                job, result = process.job, process.result(status)
                schedule.end(job)
                if self._version(job.scenario) != self._versions[job.scenario]:
                    raise ValueError(f"the scenario of {job} changed while the gate ran; run the gate again")
                results.append(result)
                cost = {"cpu_s": round(usage.ru_utime + usage.ru_stime), "memory_mb": usage.ru_maxrss >> 10}
                if result.scores:
                    self._keep(job, {"job": str(job), "fingerprint": self._key(job), **cost, "scores": result.scores})
                print(
                    f"{len(results)} of {total}: {job} took {time.monotonic() - process.began:.0f} s,",
                    f"{cost['cpu_s']} s of CPU and {cost['memory_mb']} MB",
                    file=sys.stderr,
                )
        finally:
            for process in running.values():
                process.child.kill()
                process.child.wait()

    def _version(self, scenario: str) -> tuple[int, bytes]:
        path = self.root / f"scenarios/{scenario}.toml"
        return path.stat().st_ctime_ns, path.read_bytes()

    def _key(self, job: Job) -> str:
        """A result follows from the simulator, the scenario, the arguments, and how its process is started and read."""
        how = Path(__file__).with_name("process.py").read_bytes()
        return digest_of(self.simulator.identity, self._versions[job.scenario][1], job.arguments(), how)

    def _keep(self, job: Job, entry: Entry) -> None:
        for store in self.stores:
            earlier = store.get(entry["fingerprint"])
            if earlier and earlier["scores"] == entry["scores"]:
                continue
            if earlier:
                self.unsteady.append(job)
            store.put(entry)
