#!/usr/bin/python3
"""WRONG ANSWER. A job whose --init is another folder undoes a rollback, and publishes the bad hour.

The cron lines are those of docs/nightly.md. A bad hour is in models/live and models/nightly. While the
line `--init nightly --out live` trains, the operator does what the guide says: removes the hour's file,
and rolls both models back. Both rollbacks exit 0. The job then publishes over the rollback and exits 0,
so live holds the bad hour again, and later hourly runs build on it.
--control: the job that is under way is the hourly one, `--init live --out live`, and is refused.

It breaks docs/reference/versions.md: "If another version becomes current while a warm start trains,
publishing that job would undo the change, so the check `parent` refuses it."
"""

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
    for number in (1, 2):  # Hour 2 is the bad one.
        hour(number)
        rig.must(*train("live", "live"))
        rig.must(*train("nightly", "nightly"))
    hour(3)
    parent = "live" if rig.CONTROL else "nightly"
    job = rig.start(*train(parent, "live"))
    rig.until(lambda: glob.glob(f"{parent}/versions/*.hold"), 30, "the job", every=0.001)
    os.killpg(job.pid, signal.SIGSTOP)  # The pause stands for a long job.
    os.remove("logs/2.csv")
    rig.must("rollback", "live", 1)
    rig.must("rollback", "nightly", 1)
    os.killpg(job.pid, signal.SIGCONT)
    code = job.wait()
    hour(4)
    later = rig.run(*train("live", "live")).code
    has_bad = rig.counts("live")[rig.key("row", "h2r0")]
    saw = f"the job exited {code}, and the next hour's {later}; live has {rig.rows('live')} rows"
    return has_bad > 0, f"{saw}, and a row of the rolled-back hour {has_bad} times"


rig.main(case)
