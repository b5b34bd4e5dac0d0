#!/usr/bin/python3
"""One of ten files is a broken or foreign archive. The job is published without its rows."""

import bz2
import gzip
import os
import random
import zlib

from rig import CONTROL, end, train

random.seed(1)


def text():
    return "".join(
        f"{int(random.random() < 0.2)} {random.randrange(50)}:1 {50 + random.randrange(500)}:1\n"
        for _ in range(10000)
    ).encode()


def save(name, data):
    with open(os.path.join("logs", name), "wb") as file:
        file.write(data)


os.mkdir("logs")
for part in range(9):
    save(f"part-{part}.gz", gzip.compress(text()))
plain = text()
packed = gzip.compress(plain)
cases = (
    {"sound.gz": packed}
    if CONTROL
    else {
        "hive.deflate": zlib.compress(plain),
        "level1.bz2": bz2.compress(plain, 1),
        "first-block-zeroed.gz": bytes(4096) + packed[4096:],
        "all-zeros.gz": bytes(len(packed)),
        "cut-to-nothing.gz": b"",
        "second-half-zeroed.txt": plain[: len(plain) // 2] + bytes(len(plain) // 2),
        "bare-cr-and-a-last-lf.txt": plain.replace(b"\n", b"\r") + b"\n",
    }
)
wrong = []
for number, (name, data) in enumerate(cases.items()):
    save("part-4-" + name, data)
    code, report, message = train("--data", "logs", "--format", "libsvm", "--out", f"m{number}")
    os.remove(os.path.join("logs", "part-4-" + name))
    if code == 0 and report["rows"] != 100000:
        wrong.append(f"{name} {report['rows']}+{report['rows_skipped']}")
    elif code != 0 and name not in message:
        end(2, f"{name}: {message}")
end(
    1 if wrong else 0,
    "exit 0 with these rows trained+skipped of 100000: " + ", ".join(wrong)
    if wrong
    else "each job read every row, or failed with the file's name",
)
