"""Several endless jobs on machines that have network stacks of their own."""

import copy
import os
import signal
import time

import rig

WORKER = """
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
rows = int(task.job.params["rows"])
while not task.retired and (task.redo(task.step) or not os.path.exists(os.environ["WORK"] + "/end")):
    task.pull([keys]).wait()
    time.sleep(0.03)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    first = task.step * 20000
    ids = numpy.arange(min(first, rows), min(first + 20000, rows), dtype=numpy.uint64)
    if len(ids):
        values = numpy.random.default_rng(first).integers(1, 1 << 60, (len(ids), 32))
        task.push(task.route(1, ids), values)
    task.commit()
task.finish()
"""
MATRICES = """
[[matrix]]
name = "w"
rule = "count"
size = 64

[[matrix]]
name = "big"
rule = "count"
size = {rows}
width = 32
"""


class Fleet(rig.Machines):
    def __init__(self, folder, roles, *options, boot=True):
        (folder / "worker.py").write_text(WORKER)
        worker = ["/usr/bin/python3", folder / "worker.py"]
        options = ("--cores", 4, "--spares", 0, *options)
        super().__init__(folder, roles, worker, agent_options=options, boot=boot)

    def submit(self, out, *more, megabytes=0, filled=True, workers=1):
        """A job whose model has that size. Unless it is `filled`, it is nearly all zeros."""
        rows = max(megabytes * 1_000_000 // 256, 64)
        file = self.folder / f"{out.replace('/', '-')}.toml"
        file.write_text(MATRICES.format(rows=rows))
        words = ["run", file, "--param", f"rows={rows * filled}", "--workers", workers]
        return self.start(*words, "--out", self.folder / out, *more, log=f"{file.stem}.out")

    def listed(self, out):
        """The newest job with that --out."""
        jobs = [
            job for job in rig.ask("jobs", self.store) or [] if job["out"] == str(self.folder / out)
        ]
        return max(jobs, key=lambda job: job["job"], default={})

    def status_of(self, out):
        job = self.listed(out).get("job")
        return job and rig.ask_status(self.env, job, "--store", self.store)

    def steps(self, out):
        return sum(rig.steps_of(self.status_of(out) or {"tasks": []}))

    def await_whole(self, out, steps=60, seconds=90):
        def whole():
            now = self.status_of(out)
            return now and sum(rig.steps_of(now)) >= steps and now["degraded_shards"] == 0 and now

        return rig.until(whole, seconds, f"the training of {out}", 0.3)

    def advances(self, out, seconds, beyond=0):
        """The seconds until the job has taken 20 more steps, or None."""
        began, first = rig.clock(), None
        while rig.clock() - began < seconds:
            steps = self.steps(out)
            first = first or steps
            if first and steps >= max(first, beyond) + 20:
                return rig.clock() - began
            time.sleep(0.3)
        return None

    def describe(self, out):
        now = self.status_of(out) or self.listed(out)
        return f"{out} is {now.get('state')}: {now.get('explanation')!r}"

    def servers_of(self, status):
        return [self.box_at(server["host"]) for server in status["servers"]]

    def limit_intake(self, boxes, rate):
        for box in boxes:
            shape = ["tbf", "rate", rate, "burst", "64kb", "latency", "30ms"]
            rig.call("tc", "qdisc", "replace", "dev", f"p{box.number}", "root", *shape)

    def preempt(self, boxes, notice=30):
        """SIGTERM, and after the notice the machines are gone. Returns when each agent left."""
        rig.signal_all([box.child.pid for box in boxes], signal.SIGTERM)
        began, left = rig.clock(), {}
        while rig.clock() - began < notice and len(left) < len(boxes):
            for box in boxes:
                if not box.running():
                    left.setdefault(box.name, round(rig.clock() - began, 1))
            time.sleep(0.1)
        self.crash(boxes)
        time.sleep(3)  # Until the last saved steps have been reported.
        return left

    def keep_logs(self):
        if to := os.environ.get("KEEP_LOGS"):
            os.system(
                f"rm -rf {to}; mkdir -p {to}; cd {self.folder}; cp --parents -r *.out box*/logs {to}"
            )


def more_agents(box, count, *options):
    """Further agents on that machine, which are started and crashed like machines."""
    agents = [copy.copy(box) for _ in range(count)]
    for number, agent in enumerate(agents):
        agent.name, agent.child = f"{box.name}-{number}", None
        agent.state = box.state.with_name(agent.name)
        agent.words = [agent.state if word == box.state else word for word in box.words]
        agent.words[2:2] = options
    return agents
