"""Writes 0.5.0-deep-epochs.tar.xz: a `deep` job that was killed in the second of two epochs.

Commit a77cfe63 wrote it, by the command in make_fixtures.py. That release kept the embeddings from
one epoch to the next, and its level sample had each row once for each epoch. `predict` is
what that release gives when it resumes the job itself.
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Lab, flags, wait_until
from make_fixtures import HERE, prepare_job, strip


def make_job(folder: Path) -> None:
    options: dict[str, object] = {"format": "csv", "label": "click", "model": "deep", "epochs": 2}
    options |= {"width": 2, "layers": 4, "categorical": "user,site", "step_rows": 8}
    lab, options = prepare_job(folder, options | {"eval": HERE + "test", "accept": "all"})
    lab.train(**options).wait_for(lambda status: status["rows_trained"] > 7000)
    lab.close()
    wait_until(lambda: not lab.living(), "every process to end")
    assert not (folder / "model/report.json").exists()
    shutil.rmtree(folder / "state/logs")
    (folder / "state/secret").unlink()
    with tempfile.TemporaryDirectory() as name:
        copy = Lab(shutil.copytree(folder, Path(name) / "job"))
        assert "Resuming" in copy.run("train", *flags(**options)).stderr
        (folder / "predict").write_text(copy.run("predict", "model", "--data", "test").stdout)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
        make_job(Path(name) / "job")
        archive.add(Path(name) / "job", "job", filter=strip)
