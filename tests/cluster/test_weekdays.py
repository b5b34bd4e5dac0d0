"""A series keeps each weekday's level. table_fit_test.cc has the many shapes of series."""

import json

import numpy as np
import pytest
from harness import SANITIZED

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
