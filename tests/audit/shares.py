"""How the manual says that like machines, each with every role, are shared among jobs."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import permutations

CORES = 2
LEAST_MACHINES = 3
MACHINES_TO_ADVANCE = 2  # A job that has lost machines is not suspended while it has so many.
LAST_JOIN = 0.5  # Later, a job may have no split left for another task.


@dataclass
class Share:
    name: str
    priority: int
    most_workers: int
    max_cores: int | None
    state: str  # These two as `nightjar jobs` says.
    why: str
    machines: int  # As `nightjar agents` says.
    status: dict | None

    def usable(self) -> int:
        return min(self.most_workers, self.max_cores or self.most_workers) // CORES

    def tasks(self) -> list[dict]:
        """Those that are meant to stay."""
        return [task for task in self.status["tasks"] if not task["leaving"]]

    def __str__(self) -> str:
        if self.state != "running" or not self.status:
            return f"{self.name} {self.state}"
        tasks = f"{len(self.tasks())} of {len(self.status['tasks'])} tasks"
        return f"{self.name} on {self.machines} machines, {tasks}, {self.status['progress']:.0%}"


def wrong_use(job: Share, least: int) -> Iterator[str]:
    status = job.status
    if job.machines < least or job.machines * CORES > (job.max_cores or float("inf")):
        yield f"{job.name} has {job.machines} machines"
    if not status or status["state"] != "running":
        yield f"{job.name} does not train: {status and status['explanation']} {job.why}"
        return
    if status["degraded_shards"] and job.machines >= LEAST_MACHINES:
        yield f"{job} lacks replicas: {status['short_shards']}"
    seats = min(job.machines * CORES, job.most_workers)
    unfinished = [task for task in status["tasks"] if not task["finished"]]
    # A task that leaves counts against the most until it has finished its split.
    may_grow = status["progress"] < LAST_JOIN and len(unfinished) < job.most_workers
    too_many = len(unfinished) > job.most_workers or len(job.tasks()) > seats
    if too_many or (may_grow and len(job.tasks()) < seats):
        yield f"{job} should have {seats} tasks"
    if any(task["joining"] or not task["pid"] for task in unfinished):
        yield f"a task of {job.name} has yet to start"


def wrong_shares(jobs: list[Share], machines: int) -> Iterator[str]:
    running = [job for job in jobs if job.state == "running"]
    least = LEAST_MACHINES if len(running) * LEAST_MACHINES <= machines else MACHINES_TO_ADVANCE
    if len(running) < min(len(jobs), machines // LEAST_MACHINES):
        yield f"{machines} machines run {len(running)} jobs: {[job.why for job in jobs]}"
    idle = machines - sum(job.machines for job in running)
    for job in jobs:
        if job in running:
            yield from wrong_use(job, least)
        elif not job.why:
            yield f"{job} without a reason"
    if idle < 0 or (idle and any(job.machines < job.usable() for job in running)):
        yield f"{idle} machines are idle"
    for job, other in permutations(jobs, 2):
        if other not in running or job.priority < other.priority:
            continue
        if job not in running:
            if job.priority > other.priority:
                yield f"{job} behind {other}"
        elif job.machines < job.usable():
            fair = job.machines + 1 if job.priority == other.priority else LEAST_MACHINES
            if other.machines > min(fair, other.usable()):
                yield f"{job}, beside {other}"
