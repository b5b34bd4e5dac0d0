"""Runs pyarrow, pandas, polars and ONNX Runtime, which have a Python of their own."""

import json
import subprocess

import numpy as np
import pytest
from harness import BUILD, PATIENCE, ROOT

PYTHON = ROOT / ".tools/onnx/bin/python"

needs_other_tools = pytest.mark.skipif(
    not PYTHON.exists() or not (BUILD / "libexec/nightjar/parquet-reader").exists(),
    reason="needs Arrow and ONNX Runtime",
)


def python(lab, *words, text=None):
    done = subprocess.run(
        [PYTHON, *words],
        input=text,
        capture_output=True,
        cwd=lab.folder,
        env=lab.env,
        text=True,
        timeout=PATIENCE,
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


READ_TABLES = """
import json, os, pathlib, re, sys, pandas, polars, pyarrow.parquet as pq
folder = pathlib.Path(sys.argv[1])
job = json.loads((folder / "model.json").read_text())["model"]["job"]
escape = lambda found: b"~%02X" % ord(found[0])
rows = []
for place, matrix in enumerate(job["matrices"]):
    name = re.sub(rb"^[._-]|[^A-Za-z0-9._-]", escape, matrix["name"].encode()).decode()
    path = folder / f"{name}.parquet"
    table = pq.read_table(path, page_checksum_verification=True)
    assert table.schema.metadata[b"nightjar.job"].decode() == job["id"]
    pairs = list(zip(*table.to_pydict().values()))
    assert polars.read_parquet(path).rows() == pairs
    assert [(key, list(row)) for _, key, row in pandas.read_parquet(path).itertuples()] == pairs
    rows += [[place, key, *values] for key, values in sorted(pairs)]
print(json.dumps(rows), flush=True)
os._exit(0)  # A thread of pyarrow may still hold pandas' file, and then aborts an orderly exit.
"""


def exported_rows(lab, folder):
    """Each row as its matrix, key and values, in order. All three readers must agree."""
    return json.loads(python(lab, "-c", READ_TABLES, folder))


def dumped_rows(lab, model="model"):
    """The same from `dump`."""
    report = json.loads((lab.folder / model / "report.json").read_text())
    counts = [matrix["rule"] == "INTEGER_SUM" for matrix in report["model"]["job"]["matrices"]]
    return [
        [int(matrix), int(key), *np.array(values, "i8" if counts[int(matrix)] else "f4").tolist()]
        for matrix, key, *values in lab.dump(model)
    ]
