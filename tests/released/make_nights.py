"""Writes what release 0.2.0 remembers of its nights, for tests/cluster/test_old_nights.py.

    NIGHTJAR_BUILD=the/build/of/71d9c1c PYTHONPATH=tests/cluster \\
        python3 tests/released/make_nights.py tests/released/0.2.0-nights.tar.xz

The archive leaves out the logs, which tests/cluster/old_logs.py writes again.

    days/, s3/, many/    a model of two nights; of a night on S3; of a night of 1,100 files
    wide/, users/        a model of a file with a long header; of one with a row for each user
    job-ODD/             Monday's model, and a job that was stopped before it listed its 1,100 files
"""

import shutil
import signal
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Lab, flags, wait_until
from make_fixtures import strip
from old_logs import HERE, OPTIONS, rows, save_day, save_many, save_users, save_wide
from storage_servers import put_s3, start_s3


def make_model(lab: Lab) -> None:
    save_day(lab.folder, "mon")
    data = HERE + "mon"
    if lab.folder.name == "many":
        save_many(lab.folder)
        data = HERE + "many"
    if lab.folder.name == "wide":
        save_wide(lab.folder, rows("mon"))
        data = HERE + "wide.csv"
    if lab.folder.name == "users":
        save_users(lab.folder, "mon")
        data = HERE + "users/mon.csv"
    if lab.folder.name == "s3":
        data = start_s3(lab) + "/0.csv"
        put_s3(lab, data, (lab.folder / "mon/0.csv").read_bytes())
    lab.run("train", *flags(**OPTIONS, data=data))
    if lab.folder.name == "days":
        save_day(lab.folder, "tue")
        lab.run("train", *flags(**OPTIONS, data=HERE + "tue", init=HERE + "model"))
    shutil.rmtree(lab.folder / "state")


def make_job(lab: Lab) -> None:
    make_model(lab)
    save_many(lab.folder, lab.folder.name.removeprefix("job-"))
    process = lab.train(**OPTIONS, data=HERE + "many", init=HERE + "model").process
    while "Starting job" not in process.output:
        assert process.running(), process.output
    process.signal(signal.SIGINT)
    assert process.wait() == 130
    # With its master's list of 1,100 files, the history would be over twice as large.
    assert max(file.stat().st_size for file in lab.folder.glob("model/versions/*")) < 110_000
    shutil.rmtree(lab.folder / "state/logs", ignore_errors=True)
    (lab.folder / "state/secret").unlink()


def main() -> None:
    with tempfile.TemporaryDirectory() as root, tarfile.open(sys.argv[1], "w:xz") as archive:
        for case in "days", "s3", "many", "wide", "users", "job-new", "job-monday", "job-copy":
            lab = Lab(Path(root, case))
            lab.folder.mkdir()
            (make_job if case.startswith("job-") else make_model)(lab)
            lab.close()
            wait_until(lambda lab=lab: not lab.living(), "every process to end")
            for part in "model", "state":
                if (lab.folder / part).exists():
                    archive.add(lab.folder / part, f"{case}/{part}", filter=strip)


if __name__ == "__main__":
    main()
