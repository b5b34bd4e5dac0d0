#!/usr/bin/python3
"""Each night has two jobs: our own logs, and a partner's, which have fewer clicks. The rows have
times, and a column names the source. Both are scored at one level.

Kind: wrong answer.
--control: one job has both.
"""

from rig import CONTROL, TimedSeries, as_times, end, judge_calibration, must


def source(name, level):
    def columns(hours):
        return dict(source=[name] * len(hours), time=as_times(hours))

    return TimedSeries("m", "lr", 0, lambda _: level, columns)


sources = dict(own=source("own", 0), partner=source("partner", -0.7))
words = "train --format csv --label click --accept all --init m --out m".split()
for day in range(2, 6):
    paths = [f"logs/{day}/{name}.csv" for name in sources]
    for offset, (path, series) in enumerate(zip(paths, sources.values(), strict=True)):
        series.write(path, 24 * day + offset, 24 * day + offset + 23, 20_000)
    for data in [f"logs/{day}"] if CONTROL else paths:
        must(*words, "--data", data)
end(*judge_calibration({name: s.calibration(240, 264, 24) for name, s in sources.items()}, 0.1))
