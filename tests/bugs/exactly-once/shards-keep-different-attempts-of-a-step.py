#!/usr/bin/python3
# Open in some runs: the worker must die before the stopped server is replaced.
"""A worker and a server die together, when the worker's step has reached only some shards. The
successor redoes that step. Each attempt pushes its own number, as a worker that draws random numbers
would push other values. All shards should end with the same attempt's push.

--control: they die once every shard has the step.
"""

import rig

WORKER = """
import json, os, signal, subprocess, nightjar
task = nightjar.join()
keys = task.route(0, [0, 1, 2, 3])

def status():
    asked = subprocess.run([NIGHTJAR, "status", "--state", "state", "--json"], capture_output=True)
    return json.loads(asked.stdout or "{}")

if task.attempt == 1:
    while (now := status()).get("degraded_shards") != 0:
        pass
    server = now["servers"][0]["pid"]
    other = next(shard["id"] for shard in now["shards"] if 0 not in shard["in_sync"])
    if CONTROL:
        task.push(keys, [1] * 4)
        task.commit()
        task.wait_until_saved(0)
    else:
        os.kill(server, signal.SIGSTOP)
        task.push(keys, [1] * 4)
        task.commit()
        while not task.pull([task.route(0, [other])]).wait()[0].any():
            pass
    subprocess.run(["sh", "-c", f"kill -9 {os.getpid()} {server}"])
if not task.retired and task.step == 0:
    task.push(keys, [task.attempt] * 4)
    task.commit()
task.finish()
"""

rig.begin(200)
rig.write("job.toml", rig.COUNTER)
job = rig.run_worker(
    f"CONTROL = {rig.CONTROL}\nNIGHTJAR = {rig.NIGHTJAR!r}\n{WORKER}",
    *"--workers 1 --servers 4 --replicas 2 --state state --out model".split(),
    seconds=150,
)
job.code == 0 or rig.give_up(f"the job exited {job.code}: {job.last}")
attempts = [rig.dump("model")[0, key][0] for key in range(4)]
rig.conclude(len(set(attempts)) > 1, f"the shards hold the pushes of attempts {attempts}")
