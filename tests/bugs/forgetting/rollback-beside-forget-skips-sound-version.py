#!/usr/bin/python3
"""WRONG ANSWER. `rollback` is verifying the previous version on slow storage when a `forget` ends and
removes that version's old parts. `rollback` calls the version damaged, goes back by two, and exits 0.
The version that it passed over is sound. The model has lost a good night.

That broke the promises of docs/reference/versions.md that `rollback` makes "the previous undamaged
version current", and of docs/reference/forgetting.md that each version changes in one step.

--control lets `forget` end before `rollback` begins."""

import threading
from pathlib import Path

from rig import CONTROL, Nginx, Proxy, end, finish, must, run, start, until, versions, write
from rig.cron_hours import deliver, text_of

web = Nginx()
model, slow = f"{web.url}/models/m", Proxy(web.port)
for night in 1, 2, 3:  # The user who is to be forgotten came on the second night.
    deliver(Path(f"{night}.csv"), text_of(night, rows=20000) + "1,s1,newcomer\n" * 9 * (night > 1))
    words = ["--format=csv", "--label=click", "--model=deep", "--workers", 1, "--no-delta"]
    must("train", *words, "--data", f"{night}.csv", "--init", model, "--out", model)
write("gone.txt", "newcomer\n")
FORGET = ["forget", model, "--column", "user", "--values", "gone.txt"]
is_reading, may_read = threading.Event(), threading.Event()


def delay(request, serve):
    if "/parts/" in request.path:
        is_reading.set()
        may_read.wait()
    return serve()


slow.hook = delay
if CONTROL:
    must(*FORGET)
rollback = start("rollback", f"{slow.url}/models/m")
until(is_reading.is_set, 20, "the reading of a part")
if not CONTROL:
    must(*FORGET)
may_read.set()
code, text = finish(rollback)
states = versions(model)
is_sound = run("predict", f"{model}/versions/2.json", "--data", "1.csv").code == 0
end(
    code == 0 and is_sound and states[2] != "current",
    f"rollback from version 3 exited {code} and left {states}; version 2 is "
    f"{'sound' if is_sound else 'damaged'}; it said: {text[:26]}...",
)
