"""A series that release 0.2.0 began goes on after one accept: see tests/released/make_nights.py."""

import gzip
import shutil

import pytest
from harness import flags
from old_logs import HERE, MANY, OPTIONS, rows, save, save_day, save_many, save_users
from test_released import extract


def restore(lab, case):
    extract(lab, "0.2.0-nights", case)
    save_day(lab.folder, "mon")


def train(lab, data, code=0, **options):
    """Returns what the command said, and whether the model is as it was."""
    before = lab.dump()
    options = (
        OPTIONS | {"data": data if ":" in data else HERE + data, "init": HERE + "model"} | options
    )
    done = lab.run("train", *flags(**options), check=False)
    assert done.returncode == code, done.stderr
    return done.stdout + done.stderr, lab.dump() == before


def check_uncompared(lab, data, **options):
    said, unchanged = train(lab, data, 2, **options)
    assert "--accept uncompared" in said and unchanged, said


def compress(lab, folder):
    for file in list((lab.folder / folder).iterdir()):
        file.with_suffix(".csv.gz").write_bytes(gzip.compress(file.read_bytes()))
        file.unlink()


@pytest.mark.parametrize("case", ["days", "many", "s3"])
def test_the_series_goes_on_after_one_accept(lab, case):
    restore(lab, case)
    shutil.copytree(lab.folder / "mon", lab.folder / "copy", copy_function=shutil.copyfile)
    for day in "wed", "thu":
        save_day(lab.folder, day)
    for data in "copy", "wed":
        check_uncompared(lab, data)
    assert not train(lab, "wed", accept="uncompared")[1]
    assert not train(lab, "thu")[1]
    compress(lab, "wed")
    said, unchanged = train(lab, "wed")
    assert "already holds" in said and unchanged, said


def test_accepting_an_overlap_does_not_stand_for_that_accept(lab):
    restore(lab, "days")
    for day in "wed", "thu":
        save_day(lab.folder, day)
    assert not train(lab, "wed", accept="overlap")[1]
    check_uncompared(lab, "thu")


def test_other_clicks_of_the_same_users_are_trained(lab):
    restore(lab, "users")
    save_users(lab.folder, "tue")
    assert not train(lab, "users/tue.csv", accept="uncompared")[1]


def test_a_recompressed_first_night_of_many_files_does_not_replace_the_series(lab):
    restore(lab, "many")
    assert not train(lab, "mon", accept="all")[1]
    save_many(lab.folder)
    compress(lab, "many")
    check_uncompared(lab, "many", init=None)


def test_another_window_of_many_files_replaces_the_series(lab):
    restore(lab, "many")
    assert not train(lab, "mon", accept="all")[1]
    shutil.rmtree(lab.folder / "many", ignore_errors=True)
    for number in range(300, 300 + MANY):
        save(lab.folder / f"many/{number}.csv", rows(number, 30))
    assert not train(lab, "many", init=None, accept="all")[1]


def test_a_first_night_that_has_grown_by_half_replaces_the_series(lab):
    restore(lab, "days")
    for hour in range(3):
        save(lab.folder / f"mon/{hour}.csv", rows(("mon", hour), 3750))
    assert not train(lab, "mon", init=None, accept="all")[1]


def test_the_first_command_does_not_replace_the_series(lab):
    restore(lab, "days")
    assert train(lab, "mon", 2, init=None)[1]
    compress(lab, "mon")
    check_uncompared(lab, "mon", init=None)


@pytest.mark.parametrize("odd", ["new", "monday", "copy"])
def test_a_resumed_job_whose_files_were_not_compared_waits_for_promote(lab, odd):
    restore(lab, f"job-{odd}")
    save_many(lab.folder, odd)
    said, unchanged = train(lab, "many", 3)
    assert "Resuming" in said and "uncompared" in said and "promote" in said and unchanged, said
    if odd == "new":
        before = lab.dump()
        lab.run("promote", "model")
        assert lab.dump() != before
        said, unchanged = train(lab, "many", 2)
        assert "already holds" in said and unchanged, said


def test_such_a_job_can_be_trained_again_with_that_accept(lab):
    restore(lab, "job-new")
    save_many(lab.folder)
    assert train(lab, "many", 3)[1]
    assert not train(lab, "many", accept="uncompared")[1]
