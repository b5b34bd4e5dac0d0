#!/usr/bin/python3
"""Only task 0 pushes to a matrix of statistics, which nobody reads. It is killed, and its successor's first read of the input hangs. The job stands still for ever.

--control: every task ticks that matrix. Needs root, for private namespaces.
"""

import signal
import subprocess
import sys

import rig

folder, everyone = rig.begin(200), "--control" in sys.argv
rig.call("ip", "link", "set", "lo", "up")
(folder / "input").mkdir()
for part in range(6):
    (folder / f"input/{part}.csv").write_text(
        "y,id\n" + "".join(f"{i % 2},{part}x{i}\n" for i in range(20011))
    )
(folder / "job.toml").write_text(
    '[[matrix]]\nname = "w"\nsize = 8\n[[matrix]]\nname = "statistics"\nsize = 8\n'
)
(folder / "worker.py").write_text(f"""
import time, numpy, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
keys = task.route(0, numpy.arange(8, dtype=numpy.uint64))
while not task.retired and feed.begin_step(3):
    feed.read()
    task.pull([keys]).wait()
    task.tick(0)
    if task.id == 0 or {everyone}:
        task.tick(1)
    task.wait_until_saved(task.commit(feed.end_step()))
    time.sleep(0.1)
task.finish()
""")
env = dict(rig.ENV) | rig.faulty_storage()
subprocess.Popen(
    [
        rig.NIGHTJAR,
        "run",
        folder / "job.toml",
        "--data",
        folder / "input",
        "--format",
        "csv",
        "--label",
        "y",
        "--workers",
        "2",
        "--out",
        folder / "model",
        "--state",
        folder / "state",
        "--",
        "/usr/bin/python3",
        folder / "worker.py",
    ],
    env=env,
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)


def ask():
    return rig.ask_status(env, "--state", folder / "state")


if rig.seconds_until_all_advance(ask, 60, by=30) is None:
    rig.give_up("the job did not start")
pid = ask()["tasks"][0]["pid"]
order = folder / f"hang-read.{str(folder / 'worker.py')[:20]}.0"
order.parent.mkdir(parents=True, exist_ok=True)  # The role is the start of the first argument.
order.write_text("/input/ 0")
rig.signal_all([pid], signal.SIGKILL)
if not rig.wait_for(lambda: not order.exists(), 20):
    rig.give_up("no read hung")
began = rig.clock()
rig.wait_for(lambda: "worker 0 hung" in rig.replacements(ask()), 70, 0.5)
status = ask() or rig.give_up("no status")
rig.conclude(
    "worker 0 hung" not in rig.replacements(status),
    f"after {rig.clock() - began:.0f} s, replaced: {rig.replacements(status)}; status: {status['explanation']!r}",
)
