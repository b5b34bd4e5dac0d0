"""What the gate learns from a series: overruled faults, and nothing from dates."""

import numpy as np
from nights import write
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


def test_a_column_whose_only_strong_value_has_ended(lab):
    def day(seed, share):
        log, rng = draw(seed, 30_000), np.random.default_rng(seed)
        sale = rng.random(30_000) < share
        log["offer"] = np.where(sale, "sale", rng.choice(list("abcde"), 30_000))
        return log | {"click": np.where(sale, rng.random(30_000) < 0.6, log["click"]).astype(int)}

    assert warm(lab, day(1, 0.1))[:2] == (0, [])
    assert warm(lab, day(2, 0))[:2] == (0, [])


def test_birthdays_make_no_history(lab):
    def day(seed, rows):
        days = np.random.default_rng(seed).integers(0, 3000, rows)
        return draw(seed, rows) | {"born": np.datetime64("1995-01-01") + days}

    assert warm(lab, day(1, 40_000))[:2] == (0, [])
    assert warm(lab, day(2, 4000))[1] == ["volume"]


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


def test_accepting_damaged_held_out_lines_covers_their_clicks(lab):
    held = write({"click": None} | draw(2, 5000), lab.folder / "held.csv")
    header, *lines = held.read_text().splitlines()
    lines[::2] = [line.rpartition(",")[0] if line[0] == "1" else line for line in lines[::2]]
    held.write_text("\n".join([header, *lines, ""]))
    log = {"click": None} | draw(1, 10_000)
    assert warm(lab, log, eval=held)[1] == ["held-out"]
    assert warm(lab, log, eval=held, accept="held-out")[:2] == (0, [])


def test_ids_that_change_at_even_intervals_are_refused_each_time(lab):
    def night(number, salt, **more):
        log = draw(number, 6000)
        ranks = (10**7) ** np.random.default_rng(number).random(6000)
        log["visitor"] = np.char.add(f"{salt}-", ranks.astype(int).astype(str))
        return warm(lab, log, f"{number}.csv", **more)[1]

    for number, salt in enumerate("aabbbcccddd"):
        changes = number in (2, 5, 8)
        if changes:
            assert night(number, salt) == ["unseen"]
        assert night(number, salt, accept="unseen:visitor" if changes else None) == []
