#!/usr/bin/python3
"""Release 0.2.0 trained a night of 1,100 files (the case `many` of tests/released), and a later night followed.
One file gains a row, and the first command is given again. It must not replace the series.

--control: no file grows.
"""

import hashlib
import os
import tarfile

from rig import CONTROL, ROOT, end, must, run, said, scratch

ARCHIVE = os.path.join(ROOT, "tests/released/0.2.0-nights.tar.xz")
HERE = "/proc/self/cwd/"  # As in tests/cluster/old_logs.py, like the rows.


def save(path, seed, count):
    digits = (hashlib.sha256(f"{seed} {row}".encode()).hexdigest()[:8] for row in range(count))
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "w") as file:
        file.write("click,a,b,c,d,e,f,g,h\n")
        file.writelines(f"{int(t[0] < '4')},{','.join('v' + d for d in t)}\n" for t in digits)
    os.utime(path, (1_700_000_000, 1_700_000_000))


def rows():
    return sum(int(line.split()[-1]) for line in must("dump", "model").stdout.splitlines()) // 9


with scratch():
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall("old", [e for e in archive if e.name.startswith("many/model")])
    os.rename("old/many/model", "model")
    for number in range(1100):
        save(f"many/{number}.csv", number, 30)
    save("tue/0.csv", "tue", 30000)
    job = ["train", "--format", "csv", "--label", "click", "--model", "count", "--workers", 1]
    job += ["--servers", 2, "--out", HERE + "model", "--state", HERE + "state"]
    must(*job, "--data", HERE + "tue", "--init", HERE + "model", "--accept=uncompared")
    before = rows()
    if not CONTROL:
        save("many/5.csv", 5, 31)
    again = run(*job, "--data", HERE + "many")
    end(
        int(rows() != before),
        f"exit {again.returncode}, {before} rows became {rows()}: {said(again)}",
    )
