"""A young series of ratings starts some nights from a refit of the earlier nights' ratings."""

import json
import os
import signal

import numpy as np
import pytest
from harness import flags
from test_continuations import Ring

ROWS = 6000
REFITTED = "Starting from a refit of the"
SERIES = {"format": "ratings", "init": "model", "out": "model"}


@pytest.fixture
def ratings(lab):
    """Writes nights 0 to 4 and a test file, and returns the latter's ratings."""
    draw = np.random.default_rng(1)
    users, items = draw.normal(0, 0.7, (600, 3)), draw.normal(0, 0.7, (100, 3))
    for name in *range(5), "test":
        user, item = draw.integers(0, [[600], [100]], (2, ROWS))
        stars = np.round(draw.normal(3 + (users[user] * items[item]).sum(1), 0.3), 2)
        lines = (f"{a},{b},{c}\n" for a, b, c in zip(user, item, stars, strict=True))
        (lab.folder / f"{name}.csv").write_text("user,item,rating\n" + "".join(lines))
    return stars


def train(lab, night, **options):
    return lab.run("train", *flags(**SERIES | options, data=f"{night}.csv")).stderr


def error(lab, model, stars):
    scores = np.array(lab.run("predict", model, "--data", "test.csv").stdout.split(), float)
    return np.sqrt(np.mean((scores - stars) ** 2))


def series_rows(lab):
    report = json.loads((lab.folder / "model/report.json").read_text())
    return int(report["model"]["job"]["series"]["rows"]), report["rows"]


def test_a_refit_keeps_the_record_of_nights_and_follows_a_rollback(lab, ratings):
    said = [train(lab, night) for night in range(4)]
    assert REFITTED not in said[0] + said[1]
    assert f"{REFITTED} {2 * ROWS} earlier" in said[2]
    assert series_rows(lab) == (4 * ROWS, ROWS)
    assert not list((lab.folder / "model").rglob("*.vectors"))
    train(lab, 1)  # The model still knows that night.
    assert series_rows(lab) == (4 * ROWS, ROWS)

    lab.run("rollback", "model", 2)
    for night in 2, 3:  # The series no longer has these nights, so a refit must not need them.
        (lab.folder / f"{night}.csv").unlink()
    assert f"{REFITTED} {2 * ROWS} earlier" in train(lab, 4, servers=2)
    assert series_rows(lab) == (3 * ROWS, ROWS)


@pytest.mark.parametrize("fate", ["deleted", "rewritten"])
def test_a_night_starts_from_its_parent_if_an_earlier_file_is_not_as_it_was(lab, ratings, fate):
    for night in range(2):
        train(lab, night, keep_ratings="no")
    before = error(lab, "model", ratings)
    (lab.folder / "0.csv").unlink()
    if fate == "rewritten":
        (lab.folder / "0.csv").write_text((lab.folder / "4.csv").read_text())
    said = train(lab, 2)
    assert "are not refitted" in said and "0.csv" in said and REFITTED not in said
    assert error(lab, "model", ratings) < before


def copies(lab, model="model"):
    return sorted((lab.folder / model).glob("_ratings/*"))


def test_kept_ratings_stand_in_for_files_and_follow_a_rollback_and_a_new_folder(lab, ratings):
    assert "--keep-ratings no" in train(lab, 0)
    for night in 1, 2:
        (lab.folder / f"{night - 1}.csv").unlink()
        said = train(lab, night)
    assert f"{REFITTED} {2 * ROWS} earlier" in said
    dropped = set(copies(lab))
    lab.run("rollback", "model", 2)
    assert f"{REFITTED} {2 * ROWS} earlier" in train(lab, 3)
    assert len(copies(lab)) == 3 and len(dropped - set(copies(lab))) == 1
    (lab.folder / "3.csv").unlink()
    assert f"{REFITTED} {3 * ROWS} earlier" in train(lab, 4, out="next")
    assert len(copies(lab, "next")) == 4


def test_a_damaged_copy_is_never_refitted(lab, ratings):
    for night in range(2):
        train(lab, night)
        (lab.folder / f"{night}.csv").unlink()
    copy = copies(lab)[0]
    copy.write_bytes(b"damage" + copy.read_bytes()[6:])
    said = train(lab, 2)
    assert "are not refitted" in said and REFITTED not in said


@pytest.mark.parametrize(
    "option", [{"keep_ratings": "no"}, {"expire_after": 9}], ids=["no", "expiry"]
)
def test_ratings_are_kept_only_for_a_series_that_wants_them(lab, ratings, option):
    lab.run("train", *flags(format="ratings", data="0.csv", out="model"))
    assert not copies(lab)
    train(lab, 1)
    assert len(copies(lab)) == 2
    train(lab, 2, **option)
    assert not copies(lab)
    train(lab, 3)
    assert not copies(lab)


def test_servers_that_start_again_need_neither_the_old_files_nor_their_disks(lab, ratings, brake):
    brake.release()
    for night in range(2):
        train(lab, night)
    assert REFITTED in train(lab, 2, out="calm", step_rows=16)
    brake.apply()
    job = lab.train(**SERIES, data="2.csv", step_rows=16)
    status = job.wait_for_progress()
    for night in range(2):
        (lab.folder / f"{night}.csv").unlink()
    lab.kill_with_its_files(status["servers"][0])
    os.kill(status["tasks"][0]["pid"], signal.SIGKILL)
    assert job.finish()["attempts_replaced"] >= 1
    assert error(lab, "model", ratings) < 1.03 * error(lab, "calm", ratings)


def test_a_continuation_from_a_save_point_does_not_read_the_refit_again(lab, etcd, ratings, brake):
    brake.release()
    for night in range(2):
        train(lab, night)
    shape = {"workers": 1, "servers": 3, "staleness": 0, "step_rows": 16}
    assert REFITTED in train(lab, 2, out="calm", **shape)
    brake.apply()
    ring = Ring(lab, etcd.url)
    where = {"store": etcd.url, "agents": 4, "save_every": "1s", "give_up_after": "10s"}
    job = lab.train(**SERIES, **shape, **where, data="2.csv")
    status = job.wait_for(lambda now: now["save_point"] and now["save_point"]["rows"])
    refit = list(job.out.glob("parts/*.vectors"))
    for file in refit:
        file.unlink()
    ring.replace(status)
    (entry,) = job.finish()["continuations"]
    assert refit and entry["save_point"]["rows"] > 0
    assert series_rows(lab) == (3 * ROWS, ROWS)
    assert error(lab, "model", ratings) == pytest.approx(error(lab, "calm", ratings), rel=0.03)
