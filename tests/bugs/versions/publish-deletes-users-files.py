#!/usr/bin/python3
"""--out holds the user's own parts/ and versions/. Publishing must not delete what no job wrote."""

import os
import shutil

import rig
from rig import CONTROL, S3, CannotJudge, Nginx, last_line, main


def case():
    days = rig.nights(3, 5000)
    kind = "piece" if CONTROL else "shard"
    names = [f"parts/2027-01-05-{kind}{i}.tsv" for i in range(3)]
    seen, lost = [], 0

    def judge(where, code, text, gone):
        nonlocal lost
        if code not in (0, 2):
            raise CannotJudge(f"{where}: exit {code}: {last_line(text)}")
        lost += len(gone)
        seen.append(f"{where}: exit {code}, {len(gone)} of 3 input files deleted")

    def fill(folder):
        os.makedirs(os.path.join(folder, "parts"))
        for day, name in zip(days, names, strict=False):
            shutil.copy(day, os.path.join(folder, name))

    def train(out):
        return rig.outcome("train", "--format", "criteo", "--data", out + "/parts", "--out", out)

    fill(rig.path("clicks"))
    judge("path", *train("clicks"), [n for n in names if not os.path.exists(rig.path("clicks", n))])

    s3 = S3()
    s3.objects["clicks/README.txt"] = b"Not a model.\n"
    for day, name in zip(days, names, strict=False):
        s3.objects["clicks/" + name] = open(day, "rb").read()
    judge("S3", *train("s3://bucket/clicks"), [n for n in names if "clicks/" + n not in s3.objects])

    web = Nginx()
    folder = os.path.join(web.files, "models", "clicks")
    fill(folder)
    open(os.path.join(folder, "README.txt"), "w").write("Not a model.\n")
    kept = os.path.join(folder, "parts", f"2026-{kind}s", "deep")
    os.makedirs(kept)
    shutil.copy(days[0], os.path.join(kept, "_last-year.tsv"))
    judge(
        "nginx",
        *train(web.url + "/models/clicks"),
        [n for n in names if not os.path.exists(os.path.join(folder, n))],
    )
    if not os.path.exists(kept):
        lost += 1
        seen.append("and a whole subfolder")
    return lost, "; ".join(seen)


main(case)
