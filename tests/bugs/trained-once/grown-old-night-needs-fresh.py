#!/usr/bin/python3
"""Release 0.2.0 trained three files and a later night (the case `days` of tests/released). The files
have since grown to four times their rows. Training on them from nothing must replace the model, as
it does after nights of this release, but it is refused as a correction of the first night.

--control: this release trains the first two nights.
"""

import hashlib
import os
import tarfile

from rig import CONTROL, ROOT, end, must, run, said, scratch

ARCHIVE = os.path.join(ROOT, "tests/released/0.2.0-nights.tar.xz")
HERE = "/proc/self/cwd/"  # As in tests/cluster/old_logs.py, like the rows.


def save(day, count):
    os.makedirs(day, exist_ok=True)
    for hour in range(3):
        texts = (f"{(day, hour)} {row}".encode() for row in range(count))
        digits = (hashlib.sha256(text).hexdigest()[:8] for text in texts)
        with open(f"{day}/{hour}.csv", "w") as file:
            file.write("click,a,b,c,d,e,f,g,h\n")
            file.writelines(f"{int(t[0] < '4')},{','.join('v' + d for d in t)}\n" for t in digits)


with scratch():
    job = ["train", "--format", "csv", "--label", "click", "--model", "count", "--workers", 1]
    job += ["--servers", 2, "--out", HERE + "model", "--state", HERE + "state"]
    if CONTROL:
        save("mon", 2500), save("tue", 2500)
        must(*job, "--data", HERE + "mon")
        must(*job, "--data", HERE + "tue", "--init", HERE + "model")
    else:
        with tarfile.open(ARCHIVE) as archive:
            archive.extractall("old", [e for e in archive if e.name.startswith("days/model")])
        os.rename("old/days/model", "model")
    save("mon", 10000)
    again = run(*job, "--data", HERE + "mon", "--accept=uncompared")
    code = 0 if again.returncode == 0 else 1 if "already holds" in again.stderr else 2
    end(code, f"the grown files exited {again.returncode}: {said(again)}")
