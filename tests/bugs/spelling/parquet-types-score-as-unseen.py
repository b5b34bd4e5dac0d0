#!/usr/bin/python3
"""Categories learnt as 1/31/1950 or yes/no/unknown are scored from Parquet dates and booleans.
The command must refuse them, as Python does, or score them rightly. --control stores the texts."""

import os
import subprocess

from rig import CONTROL, PYARROW_PYTHON, end, must, run, scratch, write

if not os.path.exists(PYARROW_PYTHON):
    end(2, "could not judge: no pyarrow")
with scratch():
    wrong = []
    for texts, typed in (
        (["yes", "no", "unknown"], "[True, False]"),
        (["1/1/1950", "1/2/1950", "1/3/1950"], "[date(1950, 1, 1), date(1950, 1, 2)]"),
    ):
        lines = (f"{int(i % 10 < (8 if i % 3 == 0 else 1))},{texts[i % 3]}\n" for i in range(9000))
        write("rows.csv", "click,c\n" + "".join(lines))
        model = f"m{len(typed)}"
        data = ["--format", "csv", "--label", "click", "--categorical", "c", "--data", "rows.csv"]
        must("train", *data, "--out", model)
        code = (
            "from datetime import date; import pyarrow as a, pyarrow.parquet as p; "
            f"p.write_table(a.table(dict(c={texts[:2] if CONTROL else typed} * 500)), 't.parquet')"
        )
        subprocess.run([PYARROW_PYTHON, "-c", code], check=True)
        result = run("predict", model, "--data", "t.parquet")
        if result.code == 0 and float(result.out.split()[0]) < 0.6:
            wrong.append(f"{typed} score {result.out.split()[:2]}, for 0.8 and 0.1")
    end(int(bool(wrong)), f"scored as unseen with exit 0: {wrong}")
