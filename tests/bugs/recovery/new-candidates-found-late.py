#!/usr/bin/python3
"""The three master machines are preempted, with one worker, and three new ones start at once. The job takes over 30 s to go on.

--control: the same three machines come back instead. --agents N: the number of workers' agents. Needs root and etcd.
"""

import signal
import subprocess
import sys
import time

import rig

crowd = int(sys.argv[sys.argv.index("--agents") + 1]) if "--agents" in sys.argv else 500
folder = rig.begin(280)
rig.call("mount", "-t", "tmpfs", "scratch", folder)
toml, worker = rig.ticking_job(folder)
(folder / "worker.py").write_text(
    (folder / "worker.py")
    .read_text()
    .replace(
        "    task.commit()\n",
        """    task.commit()
    with open(f"{os.environ['WORK']}/saved.{task.id}", "a") as note:
        print(time.monotonic(), task.attempt, task.saved_steps, file=note)
""",
    )
)
cluster = rig.Machines(
    folder,
    ["master"] * 6 + ["server"] * 6 + ["worker"],
    worker,
    agent_options=("--cores", 1, "--spares", 0),
    boot=False,
)
old, new, host = cluster.boxes[:3], cluster.boxes[3:6], cluster.boxes[-1]
for box in old + cluster.boxes[6:-1]:
    box.boot()
time.sleep(1)
for number in range(crowd):  # The workers' agents share one network stack, which no fault touches.
    words = [folder / f"agent{number}" if word == host.state else word for word in host.words]
    subprocess.Popen(
        host.inside + list(map(str, words)),
        env=cluster.env,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(0.02)
job = cluster.start(
    "run", toml, "--workers", 4, "--servers", 6, "--agents", 9 + crowd, "--out", folder / "model"
)
status = rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 200 and s, 90, 0.5
) or rig.give_up("the job did not start")

pids = [pid for box in old for pid in box.pids()]
rig.call("ip", "-b", "-", text="".join(f"link set p{box.number} down\n" for box in old))
rig.signal_all(pids + [status["tasks"][0]["pid"]], signal.SIGKILL)
for box in old:
    box.child.wait()
if "--control" in sys.argv:
    rig.call("ip", "-b", "-", text="".join(f"link set p{box.number} up\n" for box in old))
for box in old if "--control" in sys.argv else new:
    box.boot()
began = rig.clock()


def resumed():
    lines = [line.split() for line in (folder / "saved.0").read_text().split("\n")[:-1]]
    return next(
        (
            float(when) - began
            for when, attempt, _ in lines
            if int(attempt) > status["tasks"][0]["attempt"]
        ),
        None,
    )


rig.wait_for(cluster.status, 100, 0.3)
master = rig.clock() - began
took = rig.wait_for(resumed, 100, 0.3)
time.sleep(2)
rig.conclude(
    took is None or took > 30,
    f"{9 + crowd} agents; a master answered {master:.1f} s after the last fault, and the lost task went on after {took and round(took, 1)} s; "
    f"replaced: {rig.replacements(cluster.status())}",
)
