#!/usr/bin/python3
"""WRONG ANSWER. A job whose --init is another folder still undoes a rollback of its --out.

The cron lines are those of docs/nightly.md. The bad hour is today's, so only models/live has it. The
line `--init nightly --out live` has read that hour too, and has yet to publish. The operator does what
the guide says: removes the hour's file, and rolls live back. The job then publishes over the rollback
and exits 0, so live holds the bad hour again, and later hourly runs build on it.
--control: the job ends before the operator begins.

It breaks docs/reference/versions.md: "If another version becomes current while a warm start trains,
publishing that job would undo the change, so the check `parent` refuses it."
Cause: without expected_job, CheckParentIsCurrent looks only for a rollback in the --init folder."""

import glob
import os
import signal

import rig

JOB = 'data = "logs"\nformat = "csv"\nlabel = "click"\nmodel = "count"\nonly-new = true\n'


def hour(number):
    rows = ((n % 2, f"h{number}r{n}") for n in range(1000))
    rig.write_rows(f"logs/{number}.csv", ["click", "row"], rows)
    os.utime(f"logs/{number}.csv", (1.7e9, 1.7e9))


def train(init, out):
    return ["train", "job.toml", "--init", init, "--out", out]


def case():
    rig.write("job.toml", JOB)
    hour(1)
    rig.must(*train("live", "live"))
    rig.must(*train("nightly", "nightly"))
    hour(2)  # The bad one.
    rig.must(*train("live", "live"))
    hour(3)
    job = rig.start(*train("nightly", "live"))
    if rig.CONTROL:
        job.wait()
    else:  # The pause stands for a long job.
        rig.until(lambda: glob.glob("nightly/versions/*.hold"), 30, "the job", every=0.001)
        os.killpg(job.pid, signal.SIGSTOP)
    rig.must("rollback", "live", 1)
    if not rig.CONTROL:
        os.killpg(job.pid, signal.SIGCONT)
    code = job.wait()
    os.remove("logs/2.csv")
    hour(4)
    later = rig.run(*train("live", "live")).code
    has_bad = rig.counts("live")[rig.key("row", "h2r0")]
    saw = f"the job exited {code}, and the next hour's {later}; live has {rig.rows('live')} rows"
    return has_bad > 0, f"{saw}, and a row of the rolled-back hour {has_bad} times"


rig.main(case)
