"""A job of steady speed, whose worker notes the time of each step that was acknowledged."""

import os
import time
from pathlib import Path

import rig

WORKER = """
import os, time, numpy, nightjar
work = os.environ["WORK"]
task = nightjar.join()
if os.path.exists(work + "/slow-start"):
    time.sleep(4)
with open(work + "/worker.pid", "w") as file:
    file.write(str(os.getpid()))
feed, notes = nightjar.Feed(task), open(work + "/saved", "a", buffering=1)
width = int(task.job.params["width"])
keys = task.route(0, numpy.arange(1000, dtype=numpy.uint64))
while feed.begin_step(100):
    feed.read()
    if hurries := os.path.exists(work + "/end"):
        task.tick(0)
    else:
        time.sleep(0.03)
        task.push(keys, numpy.random.rand(1000, width).astype(numpy.float32))
    task.commit(feed.end_step())
    if not hurries:
        task.wait_until_saved(task.step - 1)
        print(time.monotonic(), file=notes)
task.finish()
"""


def steady_job(rows=600_000, width=2):
    """The worker's command, and the words that run the job. The file `end` lets it finish soon."""
    rig.write("worker.py", WORKER)
    rig.write("job.toml", f'[[matrix]]\nname = "w"\nsize = 1000\nwidth = {width}\n')
    rig.write_rows("night.csv", ["click", "row"], ((n % 2, f"r{n}") for n in range(rows)))
    words = ["run", rig.path("job.toml"), "--data", rig.path("night.csv"), "--format", "csv"]
    words += ["--label", "click", "--param", f"width={width}", "--workers", 1, "--accept", "all"]
    return ["/usr/bin/python3", rig.path("worker.py")], [*words, "--no-final-check"]


def saved_times():
    file = Path(rig.path("saved"))
    return [float(line) for line in file.read_text().split("\n")[:-1]] if file.exists() else []


def await_saved(steps, seconds=60):
    """Until so many more steps have been acknowledged."""
    goal = len(saved_times()) + steps
    if not rig.wait_for(lambda: len(saved_times()) >= goal, seconds, 0.1):
        logs = [*Path(rig.FOLDER).glob("train.out"), *Path(rig.FOLDER).parent.glob("process-*/err")]
        lines = [
            line for log in logs for line in log.read_text().splitlines() if "nightjar:" in line
        ]
        rig.give_up(f"waited {seconds} s for training: {lines[-1:]}")


def speed_over(seconds):
    before = len(saved_times())
    time.sleep(seconds)
    return (len(saved_times()) - before) / seconds


def longest_gap():
    times = saved_times()
    return max(later - earlier for earlier, later in zip(times, times[1:], strict=False))


def limit_link(box, rate):
    """Holds a machine's link to that rate, each way."""
    shape = ["root", "tbf", "rate", rate, "burst", "32kb", "latency", "50ms"]
    rig.call("tc", "qdisc", "replace", "dev", f"p{box.number}", *shape)
    rig.call(*box.inside, "tc", "qdisc", "replace", "dev", "eth0", *shape)


def masters_lines(folder, part):
    """The lines of the masters' logs that have `part`."""
    logs = (file for file in Path(folder).glob("*/logs/**/*master*") if file.is_file())
    lines = (line for file in logs for line in file.read_text(errors="replace").splitlines())
    return sorted(line for line in lines if part in line)


def keep_logs():
    if to := os.environ.get("KEEP_LOGS"):
        os.system(f"rm -rf {to}; mkdir -p {to}; cd {rig.FOLDER}; cp --parents -r *.out */logs {to}")
