#!/usr/bin/python3
"""A worker calls fail() with a message that quotes a Latin-1 line. The job must fail."""

import os

from rig import CONTROL, COUNTER, end, numbered_rows, run_worker, scratch, write

MESSAGE = b"bad line: cafe" if CONTROL else b"bad line: caf\xe9"
WORKER = f"""
import os, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(1000):
    rows = feed.read()
    if 5000 in rows.values and (ALWAYS or task.attempt == 1):
        task.fail({MESSAGE!r})
    task.push(task.route(0, [0]), [len(rows)])
    task.commit(feed.end_step())
task.finish()
"""
with scratch():
    write("job.toml", 'format = "libsvm"\n' + COUNTER)
    numbered_rows("rows.svm", 10000)
    common = ["--data", "rows.svm", "--workers", 1]
    once = run_worker("ALWAYS = False" + WORKER, *common, "--out", "once", seconds=60)
    published = os.path.exists("once/report.json")
    always = run_worker("ALWAYS = True" + WORKER, *common, "--out", "always", seconds=90)
    attempts = sum(
        n.startswith("worker-0.") for _, _, names in os.walk("always.state") for n in names
    )
    seen = (
        f"fail() in one attempt: exit {once.code}, published {published}; in every attempt: "
        f"exit {always.code} after {always.seconds:.0f} s and {attempts} attempts ({always.last})"
    )
    right = all(r.code == 1 and "bad line" in r.err for r in (once, always)) and not published
    end(0 if right else 1, seen)
