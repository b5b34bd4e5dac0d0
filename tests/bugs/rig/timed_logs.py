"""Logs whose click rate follows the clock, for the scripts about days and hours."""

import numpy as np

from .answers import predict
from .processes import must
from .workloads import clicks, named, sigmoid, write_csv

MONDAY = np.datetime64("2024-09-09T00:00:00")
SITE = np.random.default_rng(1).normal(0, 0.5, 50)


def as_times(hours):
    return (MONDAY + (hours * 3600).astype("m8[s]")).astype(str)


def as_dates(hours):
    return as_times(hours).astype("U10")


def daily_cycle(hours):
    return -0.3 * np.cos(hours // 1 * np.pi / 12)


class TimedSeries:
    """Hours count from a Monday's midnight. `level` and `columns` are functions of the rows'."""

    def __init__(self, name, model, daily_rows, level, columns=lambda h: dict(time=as_times(h))):
        self.name, self.model, self.daily_rows = name, model, daily_rows
        self.level, self.columns = level, columns

    def write(self, path, first, end, rows, arrange=np.sort):
        rng = np.random.default_rng([first, end])
        hours, site = arrange(rng.uniform(first, end, rows)), rng.integers(0, 50, rows)
        margins = -1.5 + SITE[site] + self.level(hours)
        own = dict(click=clicks(rng, margins), site=named("s", site))
        write_csv(path, own | self.columns(hours))
        return hours, sigmoid(margins)

    def prepare(self, first, end, arrange=np.sort, path=None):
        """Writes the log of those hours, and returns the command that trains it."""
        path = path or f"logs/{self.name}/{as_dates(np.array(first))}/{first % 24}.csv"
        self.write(path, first, end, self.daily_rows * (end - first) // 24, arrange)
        options = (
            "--format csv --label click --accept click-rate,volume,hours,unseen --model".split()
        )
        places = ("--init", self.name, "--out", self.name, "--data", path)
        return "train", *options, self.model, *places

    def train(self, first, end, arrange=np.sort, path=None):
        must(*self.prepare(first, end, arrange, path))

    def calibration(self, first, end, step):
        """Predicted over true clicks of new rows, for each `step` hours."""
        path = f"{self.name}.csv"
        hours, chances = self.write(path, first, end, 30_000)
        part = ((hours - first) // step).astype(int)
        return np.bincount(part, predict(self.name, path)) / np.bincount(part, chances)


def judge_calibration(ratios, allowed):
    """The arguments of `end`, for each case's predicted over true clicks."""
    saw = "; ".join(f"{case}: {own.min():.2f} to {own.max():.2f}" for case, own in ratios.items())
    return max(abs(own - 1).max() for own in ratios.values()) > allowed, saw
