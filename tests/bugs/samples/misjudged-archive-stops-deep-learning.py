#!/usr/bin/python3
"""`deep` all but stops learning part-way through a gzipped night whose first rows are longer.

The night has 600,000 rows. A column that the job ignores holds a trace in the first 1% of them, and is
empty after that. `train` judges the archive by its start, and expects 180,000 rows. Every rate has faded
to 2% by then, so two thirds of the night teach next to nothing. Default settings, no fault, exit 0, no
warning. The held-out loss is over 2% above that of the same file without gzip. That is two thirds of what
`deep` gains over `lr`, whose loss does not change. An estimate of half the rows cost 1.6%. One of twice
the rows, so that no rate faded, left the model 6% too low.

Kind: wrong answer.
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
