"""Writes unfinished jobs whose params hold URLs, which are only text, with throwaway secrets.

    NIGHTJAR_BUILD=the/release/build PYTHONPATH=tests/cluster \\
        python3 tests/released/make_params.py tests/released/0.5.0-params.tar.xz

Commit a77cfe63 wrote that archive, which tests/cluster/test_passwords.py opens. Never remake it.
"""

import json
import os
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import BUILD, ROOT, Lab
from make_fixtures import HERE, MODIFIED, strip

WORKER = """
import os, nightjar
task = nightjar.join()
assert all("@" in value for key, value in task.job.params.items() if key != "depth")
while not task.retired and (task.redo(task.step) or task.step < 10):
    task.push(task.route(0, [1]), [1])
    task.wait_until_saved(task.commit())
    if task.step == 5 and os.path.exists("fail"):
        task.fail("it is to be resumed")
task.finish()
"""
MODULE = """
import os, nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self, db: str):
        super().__init__()
        assert "@" in db
        self.site = nt.Embedding("site", 1)

    def forward(self, batch):
        if os.path.exists("fail") and "NIGHTJAR_DESCRIBE" not in os.environ:
            raise ValueError('it is to be resumed')
        return self.site(batch, "site") + batch.base_odds

nt.train(Clicks)
"""
DB = "--param=db=postgres://ads:sesame@db.invalid/ads"
CASES = {
    "password": [DB, "--param=depth=3"],
    "container": [DB, "--param=day=abfss://clicks@account.invalid/day"],
    "module": [DB, f"--data={HERE}rows.csv", "--step-rows=20", "--accept=all"],
}


def write_case(folder: Path, case: str) -> None:
    folder.mkdir()
    lab = Lab(folder)
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    python, program, job = sys.executable, WORKER, '[[matrix]]\nname = "n"\nrule = "count"\n'
    if case == "module":
        python, program = str(ROOT / ".tools/torch/bin/python"), MODULE
        job = 'format = "csv"\nlabel = "click"\n'
        rows = "".join(f"{int(n % 7 < 2)},s{n % 21}\n" for n in range(20_000))
        (folder / "rows.csv").write_text("click,site\n" + rows)
        os.utime(folder / "rows.csv", (MODIFIED, MODIFIED))
    (folder / "worker.py").write_text(program)
    (folder / "job.toml").write_text(job)
    words = ["job.toml", "--workers=1", "--servers=2", f"--out={HERE}model", f"--state={HERE}state"]
    words += CASES[case]
    (folder / "case.json").write_text(json.dumps(words))
    (folder / "fail").touch()
    failed = lab.run("run", *words, "--", python, "worker.py", check=False)
    assert failed.returncode == 1, failed.stderr
    lab.close()
    (folder / "fail").unlink()
    shutil.rmtree(folder / "state/logs")


def main() -> None:
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
        for case in CASES:
            write_case(Path(name, case), case)
            archive.add(Path(name, case), case, filter=strip)


if __name__ == "__main__":
    main()
