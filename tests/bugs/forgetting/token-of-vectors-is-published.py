#!/usr/bin/python3
"""SECURITY. A `deep` job starts its embeddings `from` a signed URL. The published model's list of
inputs, versions/*-trained.inputs, has that URL with its token, and so does the list of every later
version of the series. The tokens of --data and --eval are left out of the same file.

That broke the promise of docs/reference/security.md that a model's folder has only "the names of
columns and input files, statistics, and hashes", and the rule in CanBeReplayed that "a URL's query
may hold a secret, so it is not recorded".

--control has the token in the URL of --data instead."""

from rig import CONTROL, Nginx, end, must, need_pyarrow, write

need_pyarrow()

from pathlib import Path  # noqa: E402

import pyarrow  # noqa: E402
import pyarrow.parquet  # noqa: E402
from rig.cron_hours import deliver, text_of  # noqa: E402

TOKEN = "f00dfacec0ffee11"
QUERY = f"?X-Amz-Signature={TOKEN}"
web = Nginx()
vectors = dict(user=[f"u{n}" for n in range(100)], values=[[0.1] * 4] * 100)
pyarrow.parquet.write_table(pyarrow.table(vectors), Path(web.files, "vectors.parquet"))
JOB = 'format = "csv"\nlabel = "click"\nmodel = "deep"\nwidth = 4\nlayers = "8"\nworkers = 1\n'
TABLE = (
    f'[[matrix]]\nname = "embeddings"\nfrom = "{web.url}/vectors.parquet{QUERY * (not CONTROL)}"\n'
)
for night in 0, 1:
    deliver(Path(web.files, f"night{night}.csv"), text_of(night, rows=20000))
    write("job.toml", JOB + TABLE * (night == 0))
    data = f"{web.url}/night{night}.csv{QUERY * CONTROL}"
    must("train", "job.toml", "--data", data, "--init", "model", "--out", "model")
files = [file for file in Path("model").rglob("*") if file.is_file()]
found = [file.name.rpartition("-")[2] for file in files if TOKEN.encode() in file.read_bytes()]
end(bool(found), f"after two nights, {len(found)} files of the model have the token: {found}")
