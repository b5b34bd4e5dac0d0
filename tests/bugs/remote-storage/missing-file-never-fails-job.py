#!/usr/bin/python3
"""Input files are deleted under a custom worker that has a thread of its own, so that an exception does not end its
process. The job must fail and name the file. It stands still for ever, and names none.

--retry: the worker has no thread, but catches the error and makes a new feed. --control: neither. Needs root and etcd.
"""

import sys

import rig

folder = rig.begin(150)
(folder / "share").mkdir()
for part in range(12):
    (folder / f"share/{part}.csv").write_text(
        "y,id\n" + "".join(f"{i % 2},{part}x{i}\n" for i in range(5000))
    )
(folder / "job.toml").write_text('[[matrix]]\nname = "w"\nsize = 8\n')
(folder / "worker.py").write_text("""
import os, sys, threading, time, nightjar
task, done = nightjar.join(), threading.Event()
if len(sys.argv) == 1:
    threading.Thread(target=done.wait).start()  # As one that sends metrics.
while not done.is_set():
    try:
        feed = nightjar.Feed(task)
        while not task.retired and feed.begin_step(5000 if os.path.exists(os.environ["WORK"] + "/end") else 4):
            feed.read()
            time.sleep(0.03)
            task.tick(0)
            task.commit(feed.end_step())
        done.set()
    except nightjar.Error:
        if "--retry" not in sys.argv:
            raise
        time.sleep(1)
task.finish()
""")
worker = ["/usr/bin/python3", folder / "worker.py", *sys.argv[1:]]
cluster = rig.Machines(folder, ["master,server,worker"] * 3, worker)
data = ["--data", folder / "share", "--format", "csv", "--label", "y"]
size = ["--workers", 3, "--servers", 3, "--agents", 3]
job = cluster.start("run", folder / "job.toml", *data, *size, "--out", folder / "model")
if rig.seconds_until_all_advance(cluster.status, 40) is None:
    rig.give_up("the job did not start")
for part in (7, 8, 9):
    (folder / f"share/{part}.csv").unlink()
(folder / "end").touch()
rig.wait_for(lambda: job.poll() is not None, 70)
said = (folder / "train.out").read_text()
rig.conclude(
    job.poll() != 1 or "No such file" not in said,
    f"exit code {job.poll()}; replaced: {rig.replacements(cluster.status())}; {said.strip().splitlines()[-1]}",
)
