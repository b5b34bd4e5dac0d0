"""Writes 0.5.0-hours.tar.xz: a job that was killed as it trained a day in order of time.

Commit a77cfe63 wrote it, by the command in make_fixtures.py. For such a day, that release counted
each hour's clicks in the ledgers' counters, where later releases keep the sums of several outputs.
"""

import json
import os
import random
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Lab, wait_until
from make_fixtures import HERE, MODIFIED, strip

ROWS = 6000


def write_day(file: Path) -> None:
    draw = random.Random(1)
    lines = ["click,ts,site"]
    for row in range(ROWS):
        hour, minute = divmod(row * 24 * 60 // ROWS, 60)
        site = draw.randrange(9)
        click = int(draw.random() < 0.05 + 0.05 * site + 0.005 * hour)
        lines.append(f"{click},2027-01-06 {hour:02}:{minute:02}:00,s{site}")
    file.write_text("\n".join(lines) + "\n")
    os.utime(file, (MODIFIED, MODIFIED))


def make_job(folder: Path) -> None:
    folder.mkdir()
    write_day(folder / "train")
    options: dict[str, object] = {"format": "csv", "label": "click", "weights": 5000}
    options |= {"workers": 1, "servers": 3, "step_rows": 20, "staleness": 0}
    options |= {"data": HERE + "train", "out": HERE + "model", "state": HERE + "state"}
    options |= {"report_interval_ms": 20}
    (folder / "case.json").write_text(json.dumps(options))
    lab = Lab(folder)
    lab.train(**options).wait_for(lambda status: status["rows_trained"] > ROWS / 3)
    lab.close()
    wait_until(lambda: not lab.living(), "every process to end")
    assert not (folder / "model/report.json").exists()
    shutil.rmtree(folder / "state/logs")
    (folder / "state/secret").unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
        make_job(Path(name) / "job")
        archive.add(Path(name) / "job", "job", filter=strip)
