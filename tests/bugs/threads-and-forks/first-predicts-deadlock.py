#!/usr/bin/python3
"""A threaded server loads a model as the manual shows, and its first requests come together."""

import subprocess

from rig import CONTROL, ENV, end, must, scratch, write

SERVER = f"""
import faulthandler, threading
faulthandler.dump_traceback_later(15, exit=True)
import nightjar
model = nightjar.load("m")

def request():
    model.predict({{"site": ["s1"]}})

if {CONTROL}:
    request()  # The first call is made alone.
threads = [threading.Thread(target=request) for _ in range(4)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
"""
with scratch():
    write(
        "rows.csv",
        "click,site\n" + "".join(f"{int(i % 7 < i % 5)},s{i % 5}\n" for i in range(5000)),
    )
    must("train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m")
    write("server.py", SERVER)
    runs = [
        subprocess.run(
            ["/usr/bin/python3", "server.py"], env=ENV, capture_output=True, text=True, timeout=40
        )
        for _ in range(3)
    ]
    stuck = sum("Timeout" in run.stderr for run in runs)
    if not stuck and any(run.returncode for run in runs):
        end(2, f"could not judge: {runs[0].stderr[-200:]}")
    end(1 if stuck else 0, f"{stuck} of 3 processes were still stuck after 15 s")
