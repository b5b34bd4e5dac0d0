#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""Three machines hold a suspended job and run an urgent one. All get SIGTERM, and six new machines
come. That is room for both jobs, so the first resumes, which ends the handover of its replicas. The
old agents are lent to the urgent job, and exit 0 once that has left, with the other's only copies.
--control: three machines come, so the job stays suspended."""

import signal

import rig
from rig import CONTROL, main


def case():
    job_file, worker = rig.ticking_job(rig.begin())
    store = rig.Etcd().url
    options = ["--drain-seconds", 500, "--", *worker]
    old = rig.agents(store, 3, *options, prefix="old")

    def submit(out, *more):
        command = rig.start("run", job_file, "--workers", 1, "--store", store, "--out", out, *more)
        rig.until(lambda: steps(out) > 5, 120, f"the first steps of {out}", 0.2)
        return command

    def steps(out):
        ids = [job["job"] for job in rig.ask("jobs", store) or [] if job["out"].endswith(out)]
        now = ids and rig.ask("status", store, ids[0])
        return sum(rig.steps_of(now)) if now else 0

    submit("night")
    submit("urgent", "--priority", 1)
    rig.signal_all([agent.pid for agent in old], signal.SIGTERM)
    rig.until(lambda: all("still needs" in agent.err for agent in old), 120, "the drains")
    rig.agents(store, 3 if CONTROL else 6, *options, prefix="new")
    codes = [agent.wait(200) for agent in old]
    rig.must("cancel", "--store", store, rig.ask("jobs", store)[0]["job"])
    saved = rig.until(lambda: steps("night"), 120, "the resumed job's master", 0.2)
    goes_on = rig.wait_for(lambda: steps("night") > saved + 100, 60, 0.2)
    return not goes_on, f"the agents exited {codes}; the resumed job goes on: {goes_on}"


main(case)
