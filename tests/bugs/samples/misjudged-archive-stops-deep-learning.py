#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""`deep` all but stops learning part-way through a gzipped night whose first rows are longer.

The night has 600,000 rows. A column that the job ignores holds a trace in the first 1% of them, and is
empty after that. `train` judges the archive by its start, and expects 180,000 rows. Every rate has faded
to 2% by then, so two thirds of the night teach next to nothing. Default settings, no fault, exit 0, no
warning. The held-out loss is over 2% above that of the same file without gzip. That is two thirds of what
`deep` gains over `lr`, whose loss does not change. An estimate of half the rows cost 1.6%. One of twice
the rows, so that no rate faded, left the model 6% too low.

Kind: wrong answer.
Cause: ShareOfRate (src/core/table/rate_schedule.h) ends at InputSurvey::estimated_rows, through
LinearSchedule (src/learn/models/feature_matrices.cc) and AddEmbeddings (deep/kind.cc). MeasureText and
SampleRows take that from an archive's first 2 MiB. IndexArchive then reads every row of this file before
the job starts, but the estimate is never corrected.
Fix: let the schedule follow the share of the input's stored bytes that has been read, or correct the
job's rows from the index and from finished splits. Of over 64 files only 16 are measured, which can
mislead as much. PyTorch modules (torch/kind.cc), `mf`'s Cooling and StepsOfSpan use the same estimate.
Seen: 2 of 2 runs, control 2 of 2.
--control: the traces are spread evenly over the night.
"""

import gzip
import random
import re
from pathlib import Path

from rig import CONTROL, allow_commands, end, must, report

ROWS = 600_000
allow_commands(200)
sizes = ["--rows", ROWS, "--test-rows", 200_000, "--files", 1, "--click-rate", 0.1]
must("generate", "ads", "--out", "logs", *sizes)
draw = random.Random(1)


def as_csv(folder, is_traced):
    lines = Path(f"logs/{folder}/part-00000.tsv").read_text().replace("\t", ",").splitlines()
    header = ",".join(["click", *(f"c{number}" for number in range(39)), "trace\n"])
    rows = (f"{line},{draw.randbytes(220 * is_traced(n)).hex()}\n" for n, line in enumerate(lines))
    return (header + "".join(rows)).encode()


def train(data):
    options = ["--format", "csv", "--label", "click", "--ignore", "trace", "--model", "deep"]
    result = must("train", "--data", data, "--eval", "test.csv", "--out", f"{data}-model", *options)
    expected = re.findall(r"about (\d+) rows", result.err)[:1]
    return report(f"{data}-model")["eval"]["logloss"], expected


night = as_csv("train", lambda n: n % 100 == 0 if CONTROL else n < ROWS // 100)
Path("night.csv").write_bytes(night)
Path("night.csv.gz").write_bytes(gzip.compress(night, 1))
Path("test.csv").write_bytes(as_csv("test", lambda n: False))
(plain, _), (zipped, expected) = train("night.csv"), train("night.csv.gz")
end(
    zipped > 1.01 * plain,
    f"held-out loss {zipped:.5f} from the archive and {plain:.5f} from the plain file "
    f"({zipped / plain - 1:+.2%}); of the archive's {ROWS} rows train expected {expected}",
)
