"""The tokens of signed URLs and the text of damaged lines reach neither --out nor the store."""

import random
import subprocess

import pytest
from storage_servers import start_nginx
from test_parquet import PYARROW

TOKEN, ADDRESS = "f00dfacec0ffee11", "alice@example.com"
JOB = """
format = "csv"
label = "click"
model = "deep"
width = 4
layers = "4"
[[matrix]]
name = "embeddings"
from = "%s"
"""


def write_parquet(path, columns):
    if not PYARROW.exists():
        pytest.skip("./dev test fetches pyarrow")
    table = f"pyarrow.table({columns})"
    program = f"import pyarrow.parquet; pyarrow.parquet.write_table({table}, '{path}')"
    subprocess.run([PYARROW], input=program, text=True, check=True)


def write_logs(folder):
    vectors = {"user": [f"u{n}" for n in range(50)], "values": [[0.1] * 4] * 50}
    write_parquet(folder / "vectors.parquet", vectors)
    draw = random.Random(0)
    for name, rows in ("train.csv", 20_000), ("eval.csv", 2000):
        lines = [f"{int(draw.random() < 0.2)},u{draw.randrange(300)}\n" for _ in range(rows)]
        if name == "train.csv":
            lines[2] = f"{ADDRESS},u1\n"
        (folder / name).write_text("click,user\n" + "".join(lines))


def test_a_job_on_agents_with_save_points_and_a_resize(brake, lab, etcd):
    nginx = start_nginx(lab, lab.folder / "www")
    write_logs(lab.folder / "www")
    signed = f"{nginx}/%s?X-Amz-Signature={TOKEN}"
    (lab.folder / "job.toml").write_text(JOB % (signed % "vectors.parquet"))
    for number in range(4):
        lab.agent(etcd.url, f"agent{number}")

    def assert_hidden():
        dump = ["etcdctl", "--endpoints", etcd.url.removeprefix("etcd://"), "get", "--prefix", ""]
        places = {"etcd": subprocess.check_output(dump)}
        for file in job.out.rglob("*"):
            try:
                places[file.name] = file.read_bytes()
            except (FileNotFoundError, IsADirectoryError):
                continue
        assert b"/spec" in places["etcd"]
        for text in TOKEN, ADDRESS:
            assert [place for place, data in places.items() if text.encode() in data] == []

    inputs = {"data": signed % "train.csv", "eval": signed % "eval.csv", "accept": "all"}
    shape = {"workers": 1, "servers": 3, "step_rows": 5, "staleness": 0, "save_every": "1s"}
    job = lab.train("job.toml", store=etcd.url, agents=4, **inputs, **shape)
    seen = job.wait_for(lambda status: status["damaged"], "the damaged line")
    job.wait_for(lambda status: status["rows_trained"] > seen["rows_trained"], "further rows")
    lab.run("resize", "--servers", 4, *job.where)
    assert list(job.out.glob("parts/*.manifest"))
    assert_hidden()
    brake.release()
    job.finish()
    assert ADDRESS in job.process.output  # The example has outlived the save point, which lacks it.
    assert_hidden()
