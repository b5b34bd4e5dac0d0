#!/usr/bin/python3
"""A custom worker that hangs once is never replaced if the job has a matrix that only it ticks and nobody reads.

--control: every task ticks that matrix. Needs root, for private namespaces.
"""

import signal
import subprocess
import sys
import time

import rig

folder, control = rig.begin(170), "--control" in sys.argv
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV, ALL_TICK="1" * control)
(folder / "in").mkdir()
for part in range(120):
    (folder / "in" / f"{part}.csv").write_text(
        "y,id\n" + "".join(f"{i % 2},k{part}_{i}\n" for i in range(30000))
    )
(folder / "job.toml").write_text(
    '[[matrix]]\nname = "shared"\nrule = "count"\nsize = 16\n[[matrix]]\nname = "tally"\nrule = "count"\nsize = 1\n'
)
(folder / "worker.py").write_text("""
import os, time, numpy, nightjar
work = os.environ["WORK"]
task = nightjar.join()
feed = nightjar.Feed(task)
shared, tally = task.route(0, list(range(16))), task.route(1, [0])
while not task.retired and feed.begin_step(10 if os.path.exists(work + "/slow") else 4000):
    feed.read()
    task.pull([shared]).wait()
    time.sleep(0.02)
    if task.id == 0 and task.attempt == 1 and os.path.exists(work + "/hang"):
        time.sleep(1000)
    task.push(shared, numpy.ones(16, dtype=numpy.int64))
    if task.id == 0:
        task.push(tally, numpy.ones(1, dtype=numpy.int64))  # Nobody ever pulls it.
    elif os.environ["ALL_TICK"]:
        task.tick(1)
    task.commit(feed.end_step())
task.finish()
""")


def ask():
    return rig.ask_status(env, "--state", folder / "state")


job = subprocess.Popen(
    [
        rig.NIGHTJAR,
        "run",
        folder / "job.toml",
        "--data",
        folder / "in",
        "--format",
        "csv",
        "--label",
        "y",
        "--epochs",
        "20",
        "--workers",
        "3",
        "--servers",
        "3",
        "--out",
        folder / "model",
        "--state",
        folder / "state",
        "--",
        "/usr/bin/python3",
        folder / "worker.py",
    ],
    env=env,
    stdout=open(folder / "run.out", "w"),
    stderr=subprocess.STDOUT,
)
status = rig.wait_for(
    lambda: (s := ask()) and s["tasks"] and min(rig.steps_of(s)) > 10 and s, 40
) or rig.give_up("the job did not start")
# The tasks run out of splits for a moment while the master is away.
rig.signal_all([status["master"]["pid"]], signal.SIGSTOP)
time.sleep(1)
rig.wait_for(
    lambda: (s := ask()) and s["master"]["attempt"] > status["master"]["attempt"], 30
) or rig.give_up("no new master")
(folder / "slow").touch()
time.sleep(3)
if rig.seconds_until_all_advance(ask, 30) is None:
    rig.give_up("no progress before the hang")
print("before the hang, waiting:", [t["waiting"] for t in ask()["tasks"]])
(folder / "hang").touch()
time.sleep(2)
took = rig.seconds_until_all_advance(ask, 75)
status = ask() or rig.give_up("no status")
rig.conclude(
    took is None or took + 2 > 30,
    f"task 0 hung once; the tasks {'stood still for 77 s' if took is None else f'went on after {took + 2:.0f} s'}; "
    f"replaced: {rig.replacements(status)}; status says {status['explanation']!r}",
)
