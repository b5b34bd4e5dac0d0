#!/usr/bin/python3
"""A service loads a `deep` model, closes the descriptors that it does not know, as a daemon does,
and opens its own files. The library must leave those files open, and score as before.
--control: the service closes nothing.
"""

import numpy as np
import rig

SERVICE = """
import os, sys, time, nightjar
model, rows = nightjar.load("m"), {"ad": ["a1", "a2"], "site": ["s1", "s2"]}
before = list(model.predict(rows))
if "--control" not in sys.argv:
    os.closerange(3, 1024)
own = [os.open(f"log{n}", os.O_WRONLY | os.O_CREAT) for n in range(8)]
time.sleep(1)
if lost := [n for n in own if "/log" not in os.path.realpath(f"/proc/self/fd/{n}")]:
    print(f"{len(lost)} of the service's own files were closed;")
try:
    if list(model.predict(rows)) != before:
        print("the scores changed")
except Exception as error:
    print("predict said:", str(error)[-70:])
sys.stdout.flush()
os._exit(0)
"""

rng = np.random.default_rng(0)
ad = rng.integers(0, 20_000, 50_000)
rig.write_csv(
    "night.csv",
    dict(click=rig.clicks(rng, ad % 5 / 3 - 2), ad=rig.named("a", ad), site=rig.named("s", ad % 5)),
)
rig.must(
    "train",
    *"--format csv --label click --model deep --layers 8 --workers 1 --data night.csv --out m".split(),
)
rig.write("service.py", SERVICE)
faults = " ".join(
    rig.must("service.py", *["--control"] * rig.CONTROL, program="/usr/bin/python3").out.split()
)
rig.conclude(faults, faults or "the service's files and scores are as before")
