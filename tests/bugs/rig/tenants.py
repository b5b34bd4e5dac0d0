"""Several endless jobs on one cluster, each known by its --out."""

from .answers import ask, steps_of
from .loopback import Etcd, agents
from .places import path
from .processes import must, start, until, wait_for
from .verdicts import begin
from .workloads import ticking_job


class Tenants:
    def __init__(self):
        self.job_file, self.worker = ticking_job(begin())
        self.etcd = Etcd()
        self.store = self.etcd.url

    def add_agents(self, count, prefix, *more):
        return agents(self.store, count, *more, "--", *self.worker, prefix=prefix)

    def submit(self, out, *more):
        """Returns the command, once its job is in the store."""
        where = ["--workers", 1, "--store", self.store, "--out", out]
        command = start("run", self.job_file, *where, *more)
        until(lambda: ": workers " in command.err, 120, f"the start of {out}")
        return command

    def train(self, out, *more):
        """Returns the job's status, once it has saved some steps."""
        self.submit(out, *more)
        until(lambda: self.steps(out) > 20, 120, f"the first steps of {out}", 0.2)
        return until(lambda: self.status(out), 120, f"the status of {out}", 0.2)

    def listed(self, out):
        jobs = until(lambda: ask("jobs", self.store), 120, "the list of jobs", 0.2)
        return next(job for job in jobs if job["out"] == path(out))

    def status(self, out):
        return ask("status", self.store, self.listed(out)["job"])

    def steps(self, out):
        return sum(steps_of(self.status(out) or {"tasks": []}))

    def cancel(self, out):
        must("cancel", "--store", self.store, self.listed(out)["job"])

    def stands_still(self, out, seconds=60):
        """Whether the job stops short of 100 more steps for so long, and what its status says."""
        first = last = wait_for(lambda: self.steps(out), seconds, 0.2)

        def later_step():
            return now if (now := self.steps(out)) > last else 0

        while last and last < first + 100:
            last = wait_for(later_step, seconds, 0.2)
        return not last, (self.status(out) or self.listed(out))["explanation"]
