"""Writes 0.3.0-refused.tar.xz: an interrupted job on input that later releases refuse.

Commit b86985e wrote it, by the command in make_fixtures.py. One value has two backslashes, and the
job also names the empty folder quiet-hour/.
"""

import json
import os
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Lab, wait_until
from make_fixtures import HERE, MODIFIED, strip


def make_job(folder: Path) -> None:
    (folder / "quiet-hour").mkdir()
    sites = [r"\\share" if n == 10 else f"s{n % 20}" for n in range(6000)]
    rows = "".join(f"{n % 2},{site}\n" for n, site in enumerate(sites))
    (folder / "train").write_text("click,site\n" + rows)
    os.utime(folder / "train", (MODIFIED, MODIFIED))
    options: dict[str, object] = {"model": "count", "format": "csv", "label": "click"}
    options |= {"workers": 2, "step_rows": 2, "staleness": 0, "report_interval_ms": 20}
    options |= {"data": [HERE + "train", HERE + "quiet-hour"], "snapshot_bytes": 20_000}
    options |= {"out": HERE + "model", "state": HERE + "state", "servers": 3}
    (folder / "case.json").write_text(json.dumps(options))
    lab = Lab(folder)
    lab.train(**options).wait_for(lambda status: status["rows_trained"] > 2000)
    lab.close()
    wait_until(lambda: not lab.living(), "every process to end")
    assert not (folder / "model/report.json").exists()
    shutil.rmtree(folder / "state/logs")
    (folder / "state/secret").unlink()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
        make_job(Path(name))
        archive.add(name, "job", filter=strip)
