"""In which order jobs start, and on how many threads, so that they end together and fit in memory."""

import math

from .plan import Scenario

# A simulation's windows end with their slowest shard, so further threads mostly wait.
MOST_THREADS = 8
# So each thread beyond the first keeps only this share of a core busy.
FURTHER_THREAD = 0.5
# A job that is shorter than this is not worth a second thread.
LEAST_THREAD_S = 60
# Of the machine's memory. The costs are one seed's, and others take a little more.
MEMORY_SHARE = 0.8


def busy_cores(threads):
    return 1 + FURTHER_THREAD * (threads - 1)


def _rank(cost: Scenario, most_s: float) -> tuple[int, float]:
    if cost.cpu_s == most_s:
        return 0, 0
    return (1, cost.cpu_s) if cost.is_cheap else (2, -cost.cpu_s)


class Schedule:
    """Hands out the next job that fits beside those that run.

    The longest scenario bounds the whole, so it starts first. The cheap ones follow, shortest first, since they show most
    failures within a minute. The rest go longest first, so that they end together.
    """

    def __init__(self, jobs, scenarios, cores, memory_mb):
        self._cost = lambda job: scenarios[job.scenario]
        most_s = max((self._cost(job).cpu_s for job in jobs), default=0)
        self._waiting = sorted(jobs, key=lambda job: (_rank(self._cost(job), most_s), job))
        self._cores, self._memory_mb = cores, MEMORY_SHARE * memory_mb
        self._threads = {}
        # If no job lasts over half of the ideal time of all, the short ones can fill the gaps.
        total_s = sum(self._cost(job).cpu_s for job in jobs)
        self._longest_s = max(total_s / cores / 2, LEAST_THREAD_S)

    def start(self):
        """The next job and its threads, or None while none fits. A job that never would still gets its try, alone."""
        free_cores = self._cores - sum(map(busy_cores, self._threads.values()))
        free_mb = self._memory_mb - sum(self._cost(job).memory_mb for job in self._threads)
        for job in self._waiting:
            cost = self._cost(job)
            # Where memory holds few jobs at once, they may as well share all the cores.
            for_memory = int(self._cores * cost.memory_mb / self._memory_mb)
            threads = min(max(math.ceil(cost.cpu_s / self._longest_s), for_memory), MOST_THREADS, self._cores)
            if busy_cores(threads) > free_cores:
                # Shorter jobs would keep taking the cores as they come free, and leave this one until last.
                return None
            if cost.memory_mb <= free_mb or not self._threads:
                self._waiting.remove(job)
                self._threads[job] = threads
                return job, threads
        return None

    def niceness(self, job):
        """A thread that is kept from its core holds up all others of its job. So those with fewer threads, which are shorter, give way."""
        return min(MOST_THREADS, self._cores) - self._threads[job]

    def end(self, job):
        del self._threads[job]
