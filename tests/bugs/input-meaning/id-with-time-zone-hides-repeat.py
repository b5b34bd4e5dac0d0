#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. A series has --id user,ts, where `ts` is a time in the users' own zone. pandas writes
one data frame as CSV, which is trained, and then as Parquet. The whole night is trained a second
time, with exit code 0. Without --id, the same two files are recognized as one night.

It breaks the promises of docs/reference/versions.md that repeats show "whatever the files' names,
order, compression or format", that a whole repeated night is always found, and that an id's time
"survives a move to Parquet". The example there has only UTC, and nothing warns of other zones.

The cause is in ShortestTime (src/data/input/encode/row_id.cc), which drops only the offsets that
mean UTC. The CSV has 2024-09-08 20:00:00-04:00, and Parquet the same moment in UTC. Features take
both in UTC, but RepeatJudge::FindShared (src/registry/gate/repeats.cc) lets ids alone decide.

The cure to try: convert an id's time to UTC by its offset. Also refuse a night whose rows have the
digest of an earlier night while its ids have not.

--control has the times in UTC."""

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
