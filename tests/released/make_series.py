"""Writes two series of two nights each: `clicks`, from folders of dates and hours, and `totals`.

    NIGHTJAR_BUILD=the/release/build PYTHONPATH=tests/cluster \\
        python3 tests/released/make_series.py tests/released/0.5.0-series.tar.xz

Commit a77cfe63 wrote that archive. It leaves out the logs, which tests/cluster/old_logs.py writes
again. Never remake it.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Lab, flags
from make_fixtures import strip
from old_logs import SERIES, save_hours


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        lab = Lab(folder)
        for day in 1, 2:
            data = save_hours(folder, day)
            for options in SERIES.values():
                lab.run("train", *flags(**options, data=data))
        lab.close()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for entry in SERIES:
                archive.add(folder / entry, f"series/{entry}", filter=strip)


if __name__ == "__main__":
    main()
