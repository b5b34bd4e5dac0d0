#!/usr/bin/python3
"""A suspended job is cancelled from a machine that does not see --out, and the job that suspended it succeeds.
etcd is then restored from a snapshot made during the suspension, and the agents restart. The cancelled job must not
publish, until its command resumes it. --control: `cancel` sees --out."""

import json
import os
import signal
import time

from rig import (
    CONTROL,
    Etcd,
    allow_commands,
    apply_brake,
    await_successor,
    end,
    must,
    release_brake,
    run,
    start,
    status,
    stop,
    until,
)

allow_commands(150)

must("generate", "clicks", "--out", "logs", "--rows", 200000, "--test-rows", 1000)
etcd = Etcd()
apply_brake()
agents = etcd.agents(3)
store = ["--store", etcd.url]
train = "train --data logs/train --format criteo --model count --workers 2 --step-rows 200".split()
train += ["--epochs", 10]  # So that it outlasts the submission that suspends it.
first = start(*train, "--out", "m", "--agents", 3, *store)
until(lambda: status(*store).get("rows_trained"), 40, "training", every=0.05)
other = start(*train, "--out", "other", "--priority", 1, *store)


def jobs_that_are(*states):
    jobs = json.loads(run("jobs", "--all", "--json", *store).stdout or "[]")
    return [job["job"] for job in jobs if job["state"] in states]


job = until(lambda: jobs_that_are("suspended"), 30, "suspension", every=0.05)[0]
await_successor(etcd.url, job)
etcd.save("snapshot")
if job not in jobs_that_are("suspended"):
    end(2, "could not judge: the suspension was too short")
os.rename("m", "m" if CONTROL else "unseen")
must("cancel", job, *store)
os.rename("m" if CONTROL else "unseen", "m")
release_brake()
if first.wait(20) != 130 or other.wait(120) != 0:
    end(2, "could not judge: the commands ended otherwise")
time.sleep(3)  # The agents have read the store by now.
for agent in agents:
    stop(agent, signal.SIGKILL)
etcd.restore("snapshot")
etcd.agents(3)
until(lambda: job in jobs_that_are("failed", "succeeded"), 150, "end of the job", every=0.3)
if os.path.exists("m/report.json"):
    end(1, f"job {job} was cancelled, and has published")
again = run(*train, "--out", "m", "--agents", 3, *store)
end(int(again.returncode != 0), f"the job's command then exited {again.returncode}: {again.last}")
