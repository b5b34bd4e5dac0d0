"""One archive, shared by many workers from its restart points."""

import gzip
import os
import random
import signal
import subprocess
from collections import Counter

import pytest
from storage_servers import put_s3, start_nginx, start_s3

ROWS = 40_000
COUNT = {"format": "csv", "label": "click", "model": "count", "workers": 3, "servers": 2}
SLOW = {"staleness": 0, "step_rows": 5, "report_interval_ms": 100}


def zstd(text):
    return subprocess.check_output(["zstd", "-c", "--zstd=wlog=17"], input=text)


def make_log():
    """Returns 3 MB of text, and the counts that it should give."""
    draws = random.Random(1)
    values = [draws.randrange(500) for _ in range(ROWS)]
    lines = [f'{a % 2},v{a},"{draws.randbytes(30).hex()}\n1,v0,x\n"\n' for a in values]
    return "".join(["click,a,note\n", *lines]).encode(), [ROWS, *Counter(values).values()]


@pytest.mark.parametrize(
    ("storage", "compress"), [("path", gzip.compress), ("http", zstd), ("s3", gzip.compress)]
)
def test_an_archive_is_counted_exactly_with_workers_and_master_killed(
    lab, brake, storage, compress
):
    text, counts = make_log()
    root = lab.folder / "www"
    if storage == "s3":
        root = start_s3(lab)
        put_s3(lab, f"{root}/log", compress(text))
    else:
        url = start_nginx(lab, root) if storage == "http" else root
        root.mkdir(exist_ok=True)
        (root / "log").write_bytes(compress(text))
        root = url
    job = lab.train(data=f"{root}/log", out=f"{root}/model", ignore="note", **COUNT, **SLOW)
    status = job.wait_for_progress()
    assert storage == "s3" or list(lab.folder.glob("www/model/.restart-points/*"))
    for tenths, victim in enumerate((0, 1, "master", 2), start=1):
        status = job.wait_for_rows(tenths * ROWS // 10)
        process = status["master"] if victim == "master" else status["tasks"][victim]
        os.kill(process["pid"], signal.SIGKILL)
        status = job.wait_for_progress(since=status)
        if victim != "master":
            status = job.wait_for_step(victim, since=status)
    brake.release()
    assert job.process.wait() == 0, job.process.output
    assert sorted(int(line[2]) for line in lab.dump(f"{root}/model")) == sorted(counts)
    assert "for want of its restart point" not in job.process.output
    assert not list(lab.folder.glob("www/model/.restart-points/*"))


def test_a_long_window_is_accepted(lab):
    text, counts = make_log()
    (lab.folder / "log").write_bytes(subprocess.check_output(["zstd", "--long=28"], input=text))
    lab.train(data="log", ignore="note", **COUNT).finish()
    assert sorted(int(line[2]) for line in lab.dump()) == sorted(counts)
