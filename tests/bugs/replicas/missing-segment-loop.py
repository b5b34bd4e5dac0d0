#!/usr/bin/python3
"""After a primary's newest log segment has gone missing, a restarted replica must still catch up.

The segment is deleted under the running primary, and another of the three servers is killed once.
--control overwrites a block of that segment instead.
"""

import glob
import json
import os
import signal
import subprocess
import sys
import tempfile
import time

from rig import NIGHTJAR, end

WORKER = """
import os, sys, time, numpy as np, nightjar
task = nightjar.join()
while not task.retired and (task.redo(task.step) or not os.path.exists(sys.argv[1])):
    task.push(task.route(0, np.arange(60, dtype=np.uint64)), np.ones(60, np.int64))
    task.wait_until_saved(task.commit())
    time.sleep(0.002)
task.finish()
"""


def status(state):
    text = subprocess.run(
        [NIGHTJAR, "status", "--state", state, "--json"], capture_output=True, text=True
    ).stdout
    return json.loads(text) if text.startswith("{") else {}


def main(d):
    open(d + "/job.toml", "w").write("[[matrix]]\nname='n'\nrule='count'\n")
    job = subprocess.Popen(
        [
            NIGHTJAR,
            "run",
            d + "/job.toml",
            "--workers",
            "1",
            "--servers",
            "3",
            "--out",
            d + "/m",
            "--state",
            d + "/s",
            "--",
            "/usr/bin/python3",
            "-c",
            WORKER,
            d + "/stop",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        deadline = time.time() + 30
        while not (now := status(d + "/s")).get("tasks") or now["tasks"][0]["steps"] < 100:
            if time.time() > deadline or job.poll() is not None:
                print("could not judge: the job did not start")
                return 2
            time.sleep(0.1)
        segment = max(glob.glob(now["servers"][0]["state_dir"] + "/shard-0.log-*"))
        if "--control" in sys.argv:
            with open(segment, "r+b") as file:
                file.seek(8192)
                file.write(b"\x5a" * 4096)
        else:
            os.unlink(segment)
        victim = now["servers"][2]
        os.kill(victim["pid"], signal.SIGKILL)
        killed = time.time()
        while time.time() < killed + 45 and job.poll() is None:
            time.sleep(0.5)
            now = status(d + "/s")
            if now and now["servers"][2]["attempt"] > 1 and len(now["shards"][0]["in_sync"]) == 3:
                print(f"three replicas were in sync again after {time.time() - killed:.1f} s")
                return 0
        sent = sum(
            open(log).read().count("shard 0: sending a snapshot")
            for log in glob.glob(d + "/s/logs/*/server-0.*")
        )
        print(
            f"45 s after one kill, shard 0 still has {now['shards'][0]['in_sync']} in sync; its primary has "
            f"sent {sent} snapshots, and server 2 is at attempt {now['servers'][2]['attempt']}"
        )
        return 1
    finally:
        job.kill()
        job.wait()
        time.sleep(1)


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    end(main(folder))
