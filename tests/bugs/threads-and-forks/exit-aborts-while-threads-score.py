#!/usr/bin/python3
"""A Python server ends normally while its daemon threads, as in ThreadingHTTPServer, still score."""

import subprocess

from rig import CONTROL, ENV, end, must, scratch, write

SERVER = f"""
import threading, time, numpy, nightjar
model = nightjar.load("m")
rows = {{"site": ["s1"] * 200}}
model.predict(rows)

def serve():
    while True:
        {"numpy.sort(numpy.arange(20000))" if CONTROL else "model.predict(rows)"}

for _ in range(4):
    threading.Thread(target=serve, daemon=True).start()
time.sleep(0.3)
"""
with scratch():
    write(
        "rows.csv",
        "click,site\n" + "".join(f"{int(i % 7 < i % 5)},s{i % 5}\n" for i in range(5000)),
    )
    must("train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m")
    write(
        "server.py", "import resource\nresource.setrlimit(resource.RLIMIT_CORE, (0, 0))\n" + SERVER
    )
    runs = [
        subprocess.run(
            ["/usr/bin/python3", "server.py"], env=ENV, capture_output=True, text=True, timeout=30
        )
        for _ in range(5)
    ]
    bad = [run for run in runs if run.returncode != 0]
    words = bad[0].stderr.strip().splitlines()[-1:] if bad else []
    end(1 if bad else 0, f"exit statuses {[run.returncode for run in runs]} {' '.join(words)}")
