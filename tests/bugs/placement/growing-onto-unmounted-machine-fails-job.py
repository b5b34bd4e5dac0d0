#!/usr/bin/python3
"""One machine joins a healthy job with --workers 1..3 before its share is mounted, and the job fails.

Each machine has memory for one worker, and two sound ones are training. The job adds a task for the
new machine, where it finds no input. No other machine has room, so it fails there four times.
--control: the new machine has its mount. Needs root and etcd.
"""

import rig

WORKER = """
import os, sys, time, nightjar
work = os.environ["WORK"]
task = nightjar.join()
open(f"{work}/{sys.argv[1]}.joined", "w").close()
feed = nightjar.Feed(task)
while not task.retired and feed.begin_step(50000 if os.path.exists(work + "/end") else 1):
    feed.read()
    time.sleep(0.05)
    task.tick(0)
    task.commit(feed.end_step())
task.finish()
"""

folder = rig.begin(400)
rig.write("worker.py", WORKER)
rig.write("job.toml", rig.COUNTER)
rig.numbered_rows("share/rows.svm", 400_000)
store = rig.Etcd().url
rig.agents(store, 3, "--roles", "master,server")


def boot(name, *prefix):
    words = ["agent", "--store", store, "--state", name, "--roles", "worker", "--memory", "100M"]
    rig.spawn(
        [*prefix, rig.NIGHTJAR, *words, "--", "/usr/bin/python3", rig.path("worker.py"), name]
    )


def trains():
    now = rig.ask("status", store)
    return now and sum(steps > 0 for steps in rig.steps_of(now)) >= 2


def has_met_the_fault():
    return job.code is not None or "crashed" in str(rig.replacements(rig.ask("status", store)))


boot("a")
boot("b")
shape = "--agents 5 --servers 3 --workers 1..3 --format libsvm --data share --out model"
job = rig.start("run", "job.toml", "--store", store, *shape.split())
rig.until(trains, 150, "training", every=0.3)
hide = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs empty share && exec "$@"', "sh"]
boot("new", *[] if rig.CONTROL else hide)
rig.until((folder / "new.joined").exists, 90, "the job to grow", every=0.1)
rig.CONTROL or rig.wait_for(has_met_the_fault, 40, every=0.3)
rig.write("end", "")
if not rig.wait_for(lambda: job.code is not None, 120):
    rig.conclude(True, f"the job did not end: {job.last}")
rig.conclude(job.code != 0, f"exit code {job.code}: {job.last}")
