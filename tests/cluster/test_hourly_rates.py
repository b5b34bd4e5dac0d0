"""An hourly job is held to the click rate that its own hours had on earlier days."""

import os

import numpy as np
import pytest

ROWS = 3000
FLAT_FILES = "{day}T{hour:02}.csv"
HOUR_FOLDERS = "date={day}/hour={hour:02}/part-0.csv"


class Site:
    """The hours from 9 to 14 have twice the clicks and sales of the others."""

    def __init__(self, lab, names=HOUR_FOLDERS, has_times=True, options=("--label", "click")):
        self.lab, self.names, self.has_times, self.options = lab, names, has_times, options

    def write(self, hour, clicks=1.0, sales=1.0):
        """`hour` counts from a Monday's midnight."""
        rng = np.random.default_rng([hour, int(100 * clicks), int(100 * sales)])
        day, hour = f"2024-09-{9 + hour // 24:02}", hour % 24
        rate = 0.2 if 9 <= hour < 15 else 0.1
        columns = {
            "click": (rng.random(ROWS) < rate * clicks).astype(int),
            "site": [f"s{site}" for site in rng.integers(0, 40, ROWS)],
            "user": [f"u{user}" for user in rng.integers(0, 10**5, ROWS)],
        }
        if "sale" in self.options:
            columns["sale"] = (rng.random(ROWS) < rate * sales).astype(int)
        if self.has_times:
            columns["time"] = [f"{day}T{hour:02}:{60 * row // ROWS:02}:00" for row in range(ROWS)]
        path = self.lab.folder / "logs" / self.names.format(day=day, hour=hour)
        path.parent.mkdir(parents=True, exist_ok=True)
        rows = [columns.keys(), *zip(*columns.values(), strict=True)]
        path.write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
        os.utime(path, (1e9, 1e9))
        return path

    def run(self, *more):
        places = ["--data", "logs", "--only-new", "--init", "model", "--out", "model"]
        small = ["--workers", 1, "--servers", 2]
        command = ["train", "--format=csv", *self.options, *places, *small, *more]
        return self.lab.run(*command, check=False)

    def trains(self, hours, *more, **how):
        for hour in hours:
            self.write(hour, **how)
        done = self.run(*more)
        assert done.returncode == 0, done.stderr

    def refuses(self, hours, **how):
        paths = [self.write(hour, **how) for hour in hours]
        done = self.run()
        assert done.returncode in (2, 3) and "click-rate" in done.stderr, done.stderr
        for path in paths:
            path.unlink()
        (self.lab.folder / "model/_refused").unlink()
        return done.stderr


@pytest.mark.parametrize("has_times", [True, False])
def test_no_hour_may_have_the_rate_of_another(lab, has_times):
    site = Site(lab, has_times=has_times)
    site.trains(range(24))
    site.refuses([24], clicks=2)
    for hour in range(24, 24 + 9):
        site.trains([hour])
    assert "in the hour 9, " in site.refuses([24 + 9], clicks=0.5)
    said = site.refuses(range(24 + 9, 24 + 12), clicks=0.5)
    assert all(f"in the hour {hour}, " in said for hour in (9, 10, 11))
    for hour in 9, 10, 11, 13:
        site.write(24 + hour)
    assert "in the hour 12, " in site.refuses([24 + 12], clicks=0.5)
    site.trains([24 + 12])


@pytest.mark.parametrize("has_times", [True, False])
def test_a_lasting_change_needs_one_accept(lab, has_times):
    site = Site(lab, has_times=has_times)
    site.trains(range(24))
    site.trains([24 + 13], "--accept", "click-rate", clicks=0.5)
    for hour in 14, 15, 16:
        site.trains([24 + hour], clicks=0.5)


@pytest.mark.parametrize("has_times", [True, False])
def test_a_night_may_not_have_the_rate_of_a_quiet_hour(lab, has_times):
    site = Site(lab, has_times=has_times)
    site.trains(range(24))
    site.trains([24])
    site.refuses(range(25, 49), clicks=0.65)


def test_a_series_that_has_never_had_a_night(lab):
    site = Site(lab, names=FLAT_FILES)
    site.trains(range(12))
    site.trains(range(12, 24))
    site.trains([24])
    site.refuses([24 + 9], clicks=0.5)
    site.trains([24 + 10])


@pytest.mark.parametrize("has_times", [True, False])
def test_a_further_label(lab, has_times):
    options = ("--model", "deep", "--label", "click", "--label", "sale")
    site = Site(lab, has_times=has_times, options=options)
    site.trains(range(24))
    site.trains([24 + 8])
    if not has_times:  # A night's slices tell only the first label's hours apart.
        site.trains([24 + 9], "--accept", "click-rate")
    assert "the label 'sale': " in site.refuses([48 + 9], sales=0.5)
    site.trains([48 + 9])
