#!/usr/bin/python3
"""A custom job without --init is repeated every night, and its worker reads the night's input itself. The first
night's deadline passes as it publishes, so the command completes that and exits 0. The second night's command
must start over. It resumes the first job instead, trains nothing, and exits 0.

--control: the first night's write is not held up.
"""

import threading
import time

import rig

WORKER = """
import os, numpy as np, nightjar
task = nightjar.join()
amount = int(open(os.environ["WORK"] + "/tonight").read())
keys = task.route(0, np.arange(64))
while not task.retired and (task.redo(task.step) or task.step < 1):
    task.push(keys, np.full(64, amount))
    task.wait_until_saved(task.commit())
task.finish()
"""
MODEL, SECONDS = "s3://bucket/m", 20


def case():
    deadline, held = time.time() + SECONDS, threading.Event()

    def hold(request, serve):
        is_report = request.command == "PUT" and request.path.endswith("/m/report.json")
        if is_report and time.time() < deadline and not rig.CONTROL:
            held.set()
            time.sleep(SECONDS + 5)
        return serve()

    rig.S3().hook = hold
    rig.write("job.toml", rig.COUNTER)
    for night in 1, 2:
        rig.write("tonight", str(night))
        job = rig.run_worker(WORKER, f"--out={MODEL}", "--workers=1", f"--deadline={SECONDS}s")
        if job.code != 0 or not (held.is_set() or rig.CONTROL):
            raise rig.CannotJudge(rig.said(job))
    count = rig.counts(MODEL)[1]
    return count != 2, f"after night 2, the model is night {count}'s: {job.err.splitlines()[0]}"


rig.main(case)
