#!/usr/bin/python3
"""A series has --id user,ts, where `ts` is a time in the users' own zone. pandas writes one data frame
as CSV, which is trained, and then as Parquet, which has the times in UTC. The night must not be
trained a second time.

--control has the times in UTC.
"""

from rig import CONTROL, clicks, end, must, named, need_pyarrow, report, run

need_pyarrow()

import numpy as np  # noqa: E402
import pandas  # noqa: E402

ROWS = 20000
rng = np.random.default_rng(0)
times = pandas.date_range("2024-09-09", periods=ROWS, freq="4s", tz="UTC")
site = rng.integers(0, 20, ROWS)
night = dict(click=clicks(rng, site / 10 - 3), user=named("u", rng.integers(0, 900, ROWS)))
night |= dict(site=named("s", site), ts=times if CONTROL else times.tz_convert("America/New_York"))
pandas.DataFrame(night).to_csv("night.csv", index=False)
pandas.DataFrame(night).to_parquet("night.parquet", index=False)
held = {}
for model, ids in ("with", ["--id", "user,ts"]), ("without", []):
    words = ["train", "--label=click", "--workers", 1, "--init", model, "--out", model, *ids]
    must(*words, "--format=csv", "--data", "night.csv")
    code = run(*words, "--data", "night.parquet").code
    held[model] = code, int(report(model)["model"]["job"]["series"]["rows"])
end(
    held["with"][1] > ROWS,
    "; ".join(
        f"{model} --id, the repeat exited {code} and the model holds {rows} rows of {ROWS}"
        for model, (code, rows) in held.items()
    ),
)
