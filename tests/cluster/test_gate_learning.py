"""What the gate learns from a series: its periods, its columns' signal, and overruled faults."""

import numpy as np
import pytest
from nights import shuffled, write
from test_gate import train

EFFECTS = np.random.default_rng(0).normal(0, 0.7, (3, 1000))


def draw(seed, rows, values=(20, 20, 20), level=-2.0):
    rng = np.random.default_rng([seed, 1])
    log = {f"id{n}": rng.integers(0, count, rows) for n, count in enumerate(values)}
    margin = level + sum(EFFECTS[n][ids] for n, ids in enumerate(log.values()))
    log = {name: np.char.add("v", ids.astype(str)) for name, ids in log.items()}
    return log | {"click": (rng.random(rows) < 1 / (1 + np.exp(-margin))).astype(int)}


def warm(lab, log, name="night.csv", **more):
    path = lab.folder / name
    path.parent.mkdir(parents=True, exist_ok=True)
    return train(lab, data=write(log, path), init="model", workers=1, servers=2, **more)


def timed(log, start, hours):
    seconds = np.linspace(0, 3600 * hours - 1, len(log["click"])).astype(int)
    return log | {"ts": np.datetime64(start, "s") + seconds}


@pytest.mark.parametrize("values", [5, 1000])
def test_one_column_on_the_wrong_rows(lab, values):
    def day(seed, spoil=lambda column: column):
        log = draw(seed, 30_000, (values, 20, 20))
        return log | {"id0": spoil(log["id0"])}

    assert warm(lab, day(1))[:2] == (0, [])
    code, checks, report = warm(lab, day(2, shuffled))
    assert (code, checks) == (3, ["worse"]) and "'id0'" in report["refusals"][0]["reason"]
    lab.run("promote", "model")
    assert warm(lab, day(3, shuffled))[:2] == (0, [])


def test_a_column_whose_only_strong_value_has_ended(lab):
    def day(seed, share):
        log, rng = draw(seed, 30_000), np.random.default_rng(seed)
        sale = rng.random(30_000) < share
        log["offer"] = np.where(sale, "sale", rng.choice(list("abcde"), 30_000))
        return log | {"click": np.where(sale, rng.random(30_000) < 0.6, log["click"]).astype(int)}

    assert warm(lab, day(1, 0.1))[:2] == (0, [])
    assert warm(lab, day(2, 0))[:2] == (0, [])


def test_a_day_after_a_history_in_one_file(lab):
    assert warm(lab, timed(draw(1, 100_000), "2031-05-01", 240))[:2] == (0, [])
    assert warm(lab, timed(draw(2, 1000), "2031-05-11", 24))[1] == ["volume"]
    assert warm(lab, timed(draw(3, 10_000), "2031-05-11", 24))[:2] == (0, [])


def test_birthdays_make_no_history(lab):
    def day(seed, rows):
        days = np.random.default_rng(seed).integers(0, 3000, rows)
        return draw(seed, rows) | {"born": np.datetime64("1995-01-01") + days}

    assert warm(lab, day(1, 40_000))[:2] == (0, [])
    assert warm(lab, day(2, 4000))[1] == ["volume"]


@pytest.mark.parametrize("clock", ["names", "column"])
def test_quiet_hours_are_measured_by_the_same_hour(lab, clock):
    def hour(day, hour, rows):
        log = draw(24 * day + hour + rows, rows)
        if clock == "names":
            return warm(lab, log, f"dt=2031-05-0{day}/hour={hour}/part.csv")[1]
        return warm(lab, timed(log, f"2031-05-0{day}T{hour:02}", 1))[1]

    assert [hour(1, 22, 40_000), hour(1, 23, 40_000), hour(2, 0, 6000)] == [[], [], []]
    assert hour(2, 23, 1000) == ["volume"]
    assert hour(3, 0, 4000) == []


def test_a_daily_file_with_the_hour_of_its_export_is_no_hour(lab):
    assert warm(lab, draw(1, 40_000), "export-2031-05-01T02.csv")[:2] == (0, [])
    assert warm(lab, draw(2, 6000), "export-2031-05-02T03.csv")[1] == ["volume"]


def test_a_promoted_calibration_passes_but_does_not_creep(lab):
    def night(seed, held_out_level):
        held = write(draw(100 + seed, 20_000, level=held_out_level), lab.folder / "held.csv")
        return warm(lab, draw(seed, 20_000, level=-3), eval=held)

    assert "calibration" in night(1, -4.2)[1]
    lab.run("promote", "model")
    code, _, report = night(2, -4.45)
    assert code == 0 and "calibration" in [each["check"] for each in report["gate"]["accepted"]]
    assert "calibration" in night(3, -4.8)[1]
    assert "calibration" in night(4, -1.5)[1]


def test_ids_that_last_a_day_change_at_midnight(lab):
    for day, hour in (1, 22), (1, 23), (2, 0):
        log = draw(hour, 6000)
        ranks = (10**7) ** np.random.default_rng(hour).random(6000)
        log["visitor"] = np.char.add(f"d{day}-", ranks.astype(int).astype(str))
        assert warm(lab, log, f"2031050{day}{hour:02}.csv")[:2] == (0, [])
