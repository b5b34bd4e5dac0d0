#!/usr/bin/python3
"""A worker with its own parser reads 100 gzip files, and takes a piece's range for bytes of text. It must get every row.
--control has 64 files."""

import gzip
import os

import rig
from rig import CONTROL, CannotJudge, last_line, main

WORKER = """
import gzip, nightjar
from nightjar import Position, StepSummary
task = nightjar.join()
split = 0
while not (grant := task.await_grant(split)).no_more:
    task.tick(0)
    if grant.pending:
        task.commit()
        continue
    keys = []
    for piece in grant.pieces:
        open("ends", "a").write(f"{piece.end}\\n")
        with gzip.open(piece.url) as file:
            if piece.begin:
                file.seek(piece.begin - 1); file.readline()
            while file.tell() < piece.end and (line := file.readline()):
                keys.append(int(line.split(b":")[1]))
    task.push(task.route(0, keys), [1] * len(keys))
    task.commit(StepSummary(Position(split, 0), Position(split + 1, 0), rows=len(keys)))
    split += 1
task.finish()
"""


def case():
    files = 64 if CONTROL else 100
    os.mkdir(rig.path("day"))
    for n in range(files):
        with gzip.open(rig.path("day", f"part-{n:03}.gz"), "wt") as file:
            file.writelines(f"{i % 2} 1:{i}\n" for i in range(1000 * n + 1, 1000 * n + 1001))
    code, text = rig.finish(
        rig.start_worker(
            '[[matrix]]\nname = "n"\nrule = "count"\n',
            WORKER,
            "--data",
            "day",
            "--format",
            "libsvm",
            "--out",
            "m",
            "--workers",
            2,
            "--servers",
            2,
        )
    )
    if code != 0:
        raise CannotJudge(last_line(text))
    rows, short = len(rig.dump("m")), sum(int(end) < 8000 for end in open(rig.path("ends")))
    return (
        rows != 1000 * files,
        f"exit 0; {rows} of {1000 * files} rows in the model; {short} of {files} pieces end at the archive's stored size",
    )


main(case)
