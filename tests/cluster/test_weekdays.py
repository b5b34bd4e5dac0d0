"""A series keeps each weekday's level. table_fit_test.cc has the many shapes of series."""

import json

import numpy as np
import pytest
from harness import SANITIZED, flags

pytestmark = pytest.mark.skipif(SANITIZED, reason="quality does not depend on the build")

DAY = 86400
FIRST_THURSDAY = np.datetime64("2027-02-04")
NAMES = np.array("Thu Fri Sat Sun Mon Tue Wed".split())


def write_night(path, begin, random, spelling):
    """Returns each row's true chance. Weekends are higher, and from day 15 on all days are."""
    seconds = begin + np.sort(random.integers(0, DAY, 20_000))
    day, site = seconds // DAY, random.integers(0, 20, len(seconds))
    margins = site / 20 - 1.5 + 0.4 * np.isin(day % 7, (2, 3)) + 0.3 * (day >= 15)
    chances = 1 / (1 + np.exp(-margins))
    times = NAMES[day % 7]
    if spelling != "name":
        times = np.datetime_as_string(FIRST_THURSDAY + seconds.astype("m8[s]"), spelling)
    clicks = (random.random(len(chances)) < chances).astype(int)
    rows = (f"{a},{b},s{c}\n" for a, b, c in zip(clicks, times, site, strict=True))
    path.write_text("click,when,site\n" + "".join(rows))
    return chances


@pytest.mark.parametrize(
    ("spelling", "hour", "options"),
    [
        ("D", 0, {}),
        ("s", 4, {"timestamp": "when", "model": "fm"}),
        ("name", 0, {"categorical": "when"}),
        ("s", 4, {"timestamp": "when", "model": "deep", "layers": 16}),
        ("name", 0, {"categorical": "when", "model": "deep", "layers": 16}),
    ],
    ids=["dates", "times-across-midnight", "names", "deep-times", "deep-names"],
)
def test_the_next_day_is_scored_at_its_own_level(lab, spelling, hour, options):
    random = np.random.default_rng(1)
    for day in range(19):
        chances = write_night(lab.folder / f"{day}.csv", day * DAY + hour * 3600, random, spelling)
        if day >= 16:  # Saturday to Monday, just after the lasting change.
            scores = np.array(lab.run("predict", "model", "--data", f"{day}.csv").stdout.split())
            assert scores.astype(float).mean() == pytest.approx(chances.mean(), rel=0.07), day
        shape = {"workers": 1, "servers": 2, "state": lab.folder / f"{day}.state"}
        csv = {"format": "csv", "label": "click", "data": f"{day}.csv", "init": "model"}
        lab.train(**csv, **shape, **options).finish()
    # Release 0.3.0 would ignore the levels, so it must refuse the model.
    version = json.loads((lab.folder / "model/report.json").read_text())["model"]["version"]
    assert version == 6


def write_local_days(path, first, end, rows, offset):
    """Times are in UTC, and weekends are high by a clock that is `offset` hours ahead.

    Returns each row's true chance, and its local day.
    """
    random = np.random.default_rng([first, end])
    seconds = np.sort(random.integers(first * DAY, end * DAY, rows))
    day, site = seconds // DAY, random.integers(0, 20, rows)
    chances = 1 / (1 + np.exp(1.5 - site / 20 - 0.8 * np.isin(day % 7, (2, 3))))
    times = np.datetime_as_string(FIRST_THURSDAY + (seconds - 3600 * offset).astype("m8[s]"))
    clicks = (random.random(rows) < chances).astype(int)
    lines = (f"{a},{b},s{c}\n" for a, b, c in zip(clicks, times, site, strict=True))
    path.write_text("click,when,site\n" + "".join(lines))
    return chances, day - first


@pytest.mark.parametrize(("model", "offset"), [("lr", 9), ("fm", -8)])
def test_a_local_weekend_is_scored_and_explained_after_a_warm_start(lab, model, offset):
    options = {"format": "csv", "label": "click", "model": model, "init": "model", "accept": "all"}
    for first, end in (0, 8), (8, 14):
        write_local_days(lab.folder / f"{first}.csv", first, end, 10_000 * (end - first), offset)
        lab.run("train", *flags(**options, data=f"{first}.csv", out="model"))
    chances, day = write_local_days(lab.folder / "week.csv", 14, 21, 7000, offset)
    scores = np.array(lab.run("predict", "model", "--data", "week.csv").stdout.split(), float)
    assert np.bincount(day, scores) == pytest.approx(np.bincount(day, chances), rel=0.06)
    # These two rows lie on either side of the local midnight, and so one is of another date.
    saturday = np.searchsorted(day, 2)
    for row in saturday - 1, saturday:
        words = "explain", "model", "--data", "week.csv", "--row", row + 1, "--json"
        shown = json.loads(lab.run(*words).stdout)
        margin = shown["bias"] + sum(line["effect"] for line in shown["effects"])
        assert 1 / (1 + np.exp(-margin)) == pytest.approx(scores[row], rel=1e-4)
