"""The gate on a series' second night, when a weekend may halve the rows: what tells them apart."""

import gzip

import numpy as np
import pytest
from nights import FAULTS, Site, filled, where, write
from test_gate import train

SITE = Site(seed=1, rows=12_000, rate=0.15)
LARGE = Site(seed=1, rows=60_000, rate=0.15)  # The survey sees only the start of its archive.


def without_hours(log):
    return {name: column for name, column in log.items() if name != "hour"}


def by_hour(pattern):
    def save(log, folder, day):
        for hour in np.unique(log["hour"]):
            path = folder / pattern.format(day=day + 1, hour=hour)
            path.parent.mkdir(parents=True, exist_ok=True)
            write(without_hours(where(log, log["hour"] == hour)), path)
        return folder

    return save


def with_times(log, folder, day):
    times = np.array([f"2024-01-{day + 1:02}T{hour:02}:30:00Z" for hour in log["hour"]])
    return write(without_hours(log) | {"ts": times}, folder.with_suffix(".csv"))


def archive(log, folder, day):
    plain = write(log, folder.with_suffix(".csv"))
    packed = folder.with_suffix(".csv.gz")
    packed.write_bytes(gzip.compress(plain.read_bytes(), 1))
    return packed


LAYOUTS = {
    "hive": (SITE, by_hour("hour={hour}/part.csv")),
    "folders": (SITE, by_hour("2024/01/{day:02}/{hour:02}/log.csv")),
    "stamps": (SITE, by_hour("clicks-202401{day:02}{hour:02}.csv")),
    "numbers": (SITE, by_hour("part-{hour:05}.csv")),
    "timestamps": (SITE, with_times),
    "archive": (LARGE, archive),
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_half_the_hours_are_refused_and_half_the_rows_are_not(lab, layout):
    site, save = LAYOUTS[layout]

    def night(name, log, day):
        return train(lab, data=save(log, lab.folder / name, day), init="model")[:2]

    assert night("first", site.day(0), 0) == (0, [])
    log = site.day(1)
    assert night("short", where(log, log["hour"] < 15), 1) == (2, ["hours"])
    assert night("quiet", site.day(1, share=0.5), 1) == (0, [])


def test_a_column_that_empties_deep_in_an_archive(lab):
    assert train(lab, data=archive(LARGE.day(0), lab.folder / "first", 0), init="model")[0] == 0
    log = LARGE.day(1)
    log["site"][len(log["site"]) // 2 :] = ""
    data = archive(log, lab.folder / "second", 1)
    assert train(lab, data=data, init="model")[:2] == (2, ["empty"])


def test_a_date_is_not_empty_in_an_archive_unless_it_is(lab):
    assert train(lab, data=write(LARGE.day(0), lab.folder / "first.csv"), init="model")[0] == 0
    data = archive(LARGE.day(1), lab.folder / "second", 1)
    assert train(lab, data=data, init="model")[:2] == (0, [])
    data = archive(filled(LARGE.day(2), "", "date"), lab.folder / "third", 2)
    assert train(lab, data=data, init="model")[:2] == (2, ["empty"])


def test_a_sliver_of_a_day_is_refused_though_it_has_every_hour(lab):
    assert train(lab, data=write(SITE.day(0), lab.folder / "first.csv"), init="model")[0] == 0
    sliver = write(SITE.day(1, share=1 / 24), lab.folder / "sliver.csv")
    assert train(lab, data=sliver, init="model")[:2] == (2, ["volume"])


def test_a_column_that_is_renamed_in_the_last_file(lab):
    save = by_hour("{hour}.csv")
    assert train(lab, data=save(SITE.day(0), lab.folder / "first", 0), init="model")[0] == 0
    last = save(SITE.day(1), lab.folder / "second", 1) / "23.csv"
    last.write_text(last.read_text().replace("campaign", "camp"))
    assert train(lab, data=last.parent, init="model")[:2] == (2, ["columns"])


def test_shuffled_columns_are_refused_without_held_out_rows(lab):
    site = Site(seed=1, rows=100_000, rate=0.2)
    assert train(lab, data=write(site.day(0), lab.folder / "first.csv"), init="model")[0] == 0
    check, spoil = FAULTS["two columns shuffled"]
    data = write(spoil(site.day(1)), lab.folder / "second.csv")
    assert train(lab, data=data, init="model")[:2] == (2, ["slices"])
    assert train(lab, data=data, init="model", accept="slices")[:2] == (3, [check])


def test_a_night_without_init_does_not_end_a_series(lab):
    days = [write(SITE.day(day), lab.folder / f"{day}.csv") for day in range(3)]
    for data in days[:2]:
        assert train(lab, data=data, init="model")[0] == 0
    assert train(lab, data=days[2])[:2] == (2, ["cold-start"])
    other = write(Site(seed=3, rows=300, rate=0.3).day(0), lab.folder / "experiment.csv")
    assert train(lab, data=other)[:2] == (0, [])


def test_a_night_of_more_archives_than_the_survey_opens(lab):
    log = without_hours(LARGE.day(0))
    turn = np.arange(len(log["site"])) % 70
    for number in range(70):
        archive(where(log, turn == number), lab.folder / f"part{number}", 0)
    assert train(lab, data=lab.folder / "part*.gz")[:2] == (0, [])
