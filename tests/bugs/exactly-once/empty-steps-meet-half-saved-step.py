#!/usr/bin/python3
"""A worker that follows client.md fails its job after one lost machine, and cannot resume it.

It uses `Feed` and ticks the same matrix in every step, so by client.md it "needs no code" for
half-saved steps. As that page also suggests, it commits empty steps up to `pace.mean_steps`. A new
attempt is behind the others, so its first step is such an empty one. If that step is half saved,
`commit` throws, in every attempt. A mended worker makes another job, so the saved steps are lost.

Kind: crash.
--control: the worker commits no empty steps.
"""

import rig

WORKER = """
import json, os, signal, subprocess, time, numpy, nightjar
task = nightjar.join()
if task.redo(task.step) and os.path.exists("died"):
    open("half-saved", "w").close()
keys, feed = task.route(0, [0, 1, 2, 3]), nightjar.Feed(task)

def die_with_a_server(summary):  # The fault: their machine goes while a step is on its way.
    task.wait_until_saved(task.step - 1)
    status = {}
    while status.get("degraded_shards") != 0:
        asked = subprocess.run([NIGHTJAR, "status", "--state", "state", "--json"], capture_output=True)
        status = json.loads(asked.stdout or "{}")
    pid = status["servers"][0]["pid"]
    other = next(shard["id"] for shard in status["shards"] if 0 not in shard["in_sync"])
    open("died", "w").close()
    mark = task.route(0, [4 * task.attempt + other])
    os.kill(pid, signal.SIGSTOP)
    task.push(mark, [1])
    task.commit(summary)
    while not task.pull([mark]).wait()[0].any():
        pass
    subprocess.run(["sh", "-c", f"kill -9 {os.getpid()} {pid}"])

while not task.retired:
    task.pull([keys]).wait()
    while CATCHES_UP and task.step < task.pace.mean_steps:
        task.tick(0)
        task.commit()
    if not feed.begin_step(500 if os.path.exists("half-saved") else 1):
        break
    rows = len(feed.read())
    task.push(keys, numpy.full(4, rows))
    if task.id == 1 and rows and task.step > 5 and not os.path.exists("half-saved"):
        while task.pace.mean_steps <= task.step:  # A slow step, in which the other gets ahead.
            task.pull([keys]).wait()
        die_with_a_server(feed.end_step())
    task.commit(feed.end_step())
    time.sleep(0.02)
task.finish()
"""
ROWS = 50_000


def run():
    return rig.run_worker(
        f"CATCHES_UP = {not rig.CONTROL}\nNIGHTJAR = {rig.NIGHTJAR!r}\n{WORKER}",
        *"--data rows.svm --format libsvm --workers 2 --servers 4 --replicas 2".split(),
        *"--state state --out model".split(),
        seconds=200,
    )


folder = rig.begin(450)
rig.write("job.toml", rig.COUNTER)
rig.numbered_rows("rows.svm", ROWS)
first = run()
if first.code == 1 and "is being redone" in first.err:
    rig.conclude(True, f"the job exited 1, and its resumption {run().code}: {first.last}")
if first.code != 0 or not (folder / "half-saved").exists():
    rig.give_up(f"no step was half saved, or the job exited {first.code}: {first.last}")
counts = [rig.dump("model")[0, key][0] for key in range(4)]
rig.conclude(counts != [ROWS] * 4, f"the shards counted {counts} of {ROWS} rows")
