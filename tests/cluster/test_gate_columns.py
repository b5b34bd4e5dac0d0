"""`--accept CHECK:COLUMN` lifts one check for one column, and nothing else."""

import json

import numpy as np
import pytest
import tomllib
from harness import flags
from nights import filled, where, without_clicks, write
from test_gate_learning import draw, warm

ROWS = 20_000


def renamed(log, *names):
    return log | {name: np.char.upper(log[name]) for name in names}


def without(log, *names):
    return {name: column for name, column in log.items() if name not in names}


def leaking(log, *names):
    return log | {name: np.where(log["click"], "shop", log[name]) for name in names}


def losing_clicks(log, *names):
    for name in names:
        log = without_clicks(log, log[name] == "v3")
    return log


FAULTS = {
    "empty": lambda log, *names: filled(log, "", *names),
    "unseen": renamed,
    "columns": without,
    "leak": leaking,
    "slices": losing_clicks,
}


def submit(lab, log, *more):
    options = flags(format="csv", label="click", init="model", out="model", workers=1, servers=2)
    data = write(log, lab.folder / f"night-{len(list(lab.folder.glob('*.csv')))}.csv")
    return lab.run("train", *more, *options, "--data", data, "--json", check=False)


def reasons(listed, check):
    return " ".join(each["reason"] for each in listed if each["check"] == check)


@pytest.mark.parametrize("check", FAULTS)
def test_the_check_still_refuses_another_column(lab, check):
    assert warm(lab, draw(1, ROWS))[0] == 0
    both = FAULTS[check](draw(2, ROWS), "id0", "id1")
    code, _, report = warm(lab, both, accept=f"{check}:id0")
    assert code == 2 and "'id1'" in reasons(report["refusals"], check)

    one = FAULTS[check](draw(2, ROWS), "id0")
    other_check = "empty" if check != "empty" else "unseen"
    assert check in warm(lab, one, accept=f"{other_check}:id0,{check}:id2")[1]
    _, checks, report = warm(lab, one, accept=f"{check}:ID0")
    assert check not in checks


def test_the_refusal_gives_the_line_for_the_job_file(lab):
    def day(seed, weekend=False):
        log = draw(seed, ROWS, values=(20, 20, 20))
        log["desk:2"] = np.char.add(
            "d", np.random.default_rng(seed).integers(0, 20, ROWS).astype(str)
        )
        return filled(log, "", "desk:2") if weekend else log

    assert submit(lab, day(1)).returncode == 0
    refused = submit(lab, day(2, weekend=True))
    line = refused.stderr[refused.stderr.index("accept = ") :].splitlines()[0]
    assert refused.returncode == 2 and tomllib.loads(line) == {"accept": ["empty:desk:2"]}
    (lab.folder / "job.toml").write_text(line)
    report = json.loads(submit(lab, day(2, weekend=True), "job.toml").stdout)
    assert report["version"] == 2 and "'desk:2'" in reasons(report["gate"]["accepted"], "empty")
    assert submit(lab, day(3), "job.toml").returncode == 0

    # A night's own --accept does not take the file's line away.
    small = where(day(4, weekend=True), np.arange(ROWS) < ROWS // 8)
    assert json.loads(submit(lab, small, "job.toml").stdout)["refusals"][0]["check"] == "volume"
    assert submit(lab, small, "job.toml", "--accept", "volume").returncode == 0
    assert lab.run("replay", "model", 3).returncode == 0


def test_a_lifted_leak_hides_no_other(lab):
    assert warm(lab, leaking(draw(1, ROWS), "id0"))[0] == 0
    code, _, report = warm(lab, leaking(draw(2, ROWS), "id0", "id1"), accept="leak:id0")
    assert code == 2 and "'id1'" in reasons(report["refusals"], "leak")


def test_a_column_covers_the_features_that_it_gives(lab):
    def day(seed):
        log, rng = draw(seed, ROWS), np.random.default_rng(seed)
        seconds = np.sort(rng.integers(0, 86400, ROWS))
        log["at"] = np.datetime64("2026-03-01T00:00:00") + 86400 * seed + seconds
        log["tags"] = np.char.add(log.pop("id2"), ";all")
        return log

    def night(log, accept=None):
        return warm(lab, log, list="tags:;", cross="id0:id1", accept=accept)[1]

    assert night(day(1)) == []
    evening = where(day(2), np.arange(ROWS) > ROWS // 2)
    assert "hours" in night(evening) and "hours" not in night(evening, "hours:at")
    log = day(3)
    log = without_clicks(log, log["tags"] == "v3;all")
    assert "slices" in night(log, "slices:id0") and night(log, "slices:tags") == []
    assert not {"empty", "unseen", "slices"} & set(night(filled(day(4), "", "id1"), "all:id1"))


@pytest.mark.parametrize(
    ("accept", "said"),
    [("volume:id0", "judge single columns"), ("empty:", "must follow"), ("void:id0", "checks are")],
)
def test_a_wrong_entry_is_refused(lab, accept, said):
    done = submit(lab, draw(1, 100), "--accept", accept)
    assert done.returncode == 2 and said in done.stderr


def test_an_unknown_column_is_pointed_out(lab):
    done = submit(lab, draw(1, 100), "--accept", "empty:id9")
    assert done.returncode == 0 and "no column 'id9'" in done.stderr
