#!/usr/bin/python3
"""WRONG ANSWER. A job with `--init-tables M --out M` begins while `forget M` is at work. Both exit 0, and the current
version of M has the forgotten user's embedding again, although the job's logs never name that user.

docs/reference/forgetting.md says that a job that publishes to the folder and began before the command ended exits 1,
and that the values then score as unseen in every kept version.

`forget` is paused for a moment as it works, which stands for the time that a large model takes.
--control: the job begins after `forget` has ended.
"""

import glob
import random
import signal

import rig

rig.begin(200)


def night(name, seed, rows, keen):
    draw, lines = random.Random(seed), []
    for _ in range(rows):
        user = keen if keen and draw.random() < 0.05 else f"u{draw.randrange(5000)}"
        site = draw.randrange(10)
        lines.append(
            [int(draw.random() < (0.9 if user == keen else 0.1 + site / 100)), user, f"s{site}"]
        )
    rig.write_rows(name, ["click", "user", "site"], lines)


def scores():
    return rig.predict("m", "probe.csv").round(4).tolist()


night("1.csv", 1, 300000, "gone")
night("2.csv", 2, 300000, None)
rig.write("probe.csv", "user,site\ngone,s1\nnever-seen,s1\n")
rig.write("values", "gone\n")
deep = [
    "train",
    "--model",
    "deep",
    "--format",
    "csv",
    "--label",
    "click",
    "--workers",
    2,
    "--out",
    "m",
]
rig.must(*deep, "--data", "1.csv", "--layers", "16", "--min-count", 1)
learnt = scores()
forget = rig.start("forget", "m", "--column", "user", "--values", "values")
if rig.CONTROL:
    forget.wait()
else:
    rig.until(lambda: glob.glob("m/parts/*forget*"), 30, "the work of forget", every=0.0002)
    forget.send_signal(signal.SIGSTOP)
    if scores() != learnt:
        rig.give_up("forget had already ended")
job = rig.start(*deep, "--data", "2.csv", "--layers", "32", "--init-tables", "m", "--min-count", 1)
rig.until(lambda: ": workers " in job.err or job.code is not None, 60, "the job's start")
job.send_signal(signal.SIGSTOP)
rig.signal_all([forget.pid] * (forget.code is None), signal.SIGCONT)
forget.wait()
rig.signal_all([job.pid] * (job.code is None), signal.SIGCONT)
job.wait()
if forget.code != 0:
    rig.end(0, f"forget exited {forget.code}: {forget.last}")
last = scores()
rig.conclude(
    last[0] != last[1],
    f"forget exited 0 and the job {job.code} ({job.last}); the versions are {rig.versions('m')}. The user and "
    f"an unseen one scored {learnt} before, and now score {last}",
)
