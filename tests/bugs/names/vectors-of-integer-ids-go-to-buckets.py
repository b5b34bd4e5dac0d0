#!/usr/bin/python3
"""FALSE REFUSAL. `deep` starts the embeddings of `ad` from a file with the columns `ad` and `values`,
as in docs/reference/export.md. The ads have integer ids, of which the low ones are the most common.
A file of 5,000 different ads is refused, because "the key ... is given twice". A file of a few ads is
taken with exit code 0, but its vectors go to ranges of ids, and the ads' own rows get none.

It breaks the promise of that page that such a file "starts the embeddings of the column `ad`".

--control declares --categorical ad."""

from rig import CONTROL, clicks, dump, end, key, named, need_pyarrow, run, write, write_csv

need_pyarrow()

import numpy as np  # noqa: E402
import pyarrow  # noqa: E402
import pyarrow.parquet  # noqa: E402

ROWS, ADS, START = 30000, 200000, 3.0
rng, shares = np.random.default_rng(0), 1 / np.arange(1, ADS + 1) ** 1.1
night = dict(click=clicks(rng, np.zeros(ROWS) - 1), site=named("s", rng.integers(0, 9, ROWS)))
write_csv("night.csv", night | dict(ad=1 + rng.choice(ADS, ROWS, p=shares / shares.sum())))
JOB = 'format = "csv"\nlabel = "click"\nmodel = "deep"\nwidth = 4\nworkers = 1\n'
write("job.toml", JOB + '[[matrix]]\nname = "embeddings"\nfrom = "ads.parquet"\n')
failures = []
for ads in list(range(1, 5001)), [100, 5000, 70000]:
    model = f"model{len(ads)}"
    vectors = pyarrow.table(dict(ad=ads, values=[[START] * 4] * len(ads)))
    pyarrow.parquet.write_table(vectors, "ads.parquet")
    declared = ["--categorical", "ad"] * CONTROL
    result = run("train", "job.toml", "--data", "night.csv", "--out", model, *declared)
    if result.code != 0:
        if "--categorical" not in result.err:
            failures.append(f"{len(ads)} ads: exit {result.code}, {result.last[10:85]}")
        continue
    rows = dump(model)
    own = [
        rows.get((0, key("ad.value", str(ad)))) or rows.get((0, key("ad", str(ad)))) for ad in ads
    ]
    started = sum(row is not None and np.mean(row[1:]) > START / 2 for row in own)
    if started < 0.9 * len(ads):
        failures.append(f"{len(ads)} ads: exit 0, and {started} of them have their vector")
end(bool(failures), "; ".join(failures) or "the ads of both files have their vectors")
