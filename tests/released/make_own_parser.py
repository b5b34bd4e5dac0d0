"""Writes a night of partitioned files, trained by a worker that has its own parser.

    NIGHTJAR_BUILD=the/release/build PYTHONPATH=tests/cluster \\
        python3 tests/released/make_own_parser.py tests/released/0.4.0-own-parser.tar.xz

Commit 3b752781 wrote that archive, which scripts in tests/bugs/trained-once open. Never remake it.
"""

import os
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import BUILD, Lab
from make_fixtures import HERE, MODIFIED, strip

WORKER = """
import numpy as np, nightjar
from nightjar import Position, StepSummary

task = nightjar.join()
split = task.position.split
while not task.retired and not (grant := task.await_grant(split)).no_more:
    ids = []
    for piece in [] if grant.pending else grant.pieces:
        at = 0
        for line in open(piece.url, "rb"):
            if piece.begin <= at < piece.end:
                ids.append(int(line.split(b":")[1]))
            at += len(line)
    split += not grant.pending
    task.push(task.route(0, np.array(ids, dtype=np.uint64)), np.ones(len(ids), dtype=np.int64))
    task.commit(StepSummary(task.position, Position(split, 0), len(ids)))
task.finish()
"""


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        lab = Lab(folder)
        lab.env["PYTHONPATH"] = str(BUILD / "python")
        (folder / "worker.py").write_text(WORKER)
        (folder / "job.toml").write_text('[[matrix]]\nname = "n"\nrule = "count"\n')
        (folder / "mon/region=south").mkdir(parents=True)
        for region, first in ("east", 1000), ("north", 1300):
            file = folder / f"mon/region={region}/part"
            file.parent.mkdir()
            file.write_text("".join(f"{i % 2} 1:{i}\n" for i in range(first, first + 300)))
            os.utime(file, (MODIFIED, MODIFIED))
        options = [f"--data={HERE}mon", "--format=libsvm", "--workers=1", "--servers=2"]
        lab.run("run", "job.toml", *options, f"--out={HERE}m", "--", sys.executable, "worker.py")
        lab.close()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for entry in "m", "mon", "job.toml", "worker.py":
                archive.add(folder / entry, entry, filter=strip)


if __name__ == "__main__":
    main()
