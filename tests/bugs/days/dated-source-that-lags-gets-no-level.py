#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""Each night has two jobs: our own logs, and a partner's, which come a day later and have fewer
clicks. A column names the source, and the rows have times. All of the partner's jobs pass for
backfills, and its rows are scored at our own level for good.

Kind: wrong answer.
--control: the partner's logs come on time.
"""

from rig import CONTROL, TimedSeries, as_times, end, judge_calibration, must


def source(name, level):
    return TimedSeries(
        "m", "lr", 0, lambda _: level, lambda h: dict(source=[name] * len(h), time=as_times(h))
    )


sources = dict(own=source("own", 0), partner=source("partner", -0.7))
words = "train --format csv --label click --accept all --init m --out m".split()
for night in range(2, 6):
    for name, day in ("own", night), ("partner", night if CONTROL else night - 1):
        path = f"logs/{name}/2024-01-0{day}.csv"
        first = 24 * day + (name == "partner")  # The two must draw other rows.
        sources[name].write(path, first, first + 23, 20_000)
        must(*words, "--data", path)
end(*judge_calibration({name: s.calibration(240, 264, 24) for name, s in sources.items()}, 0.1))
