"""Rows that release 0.2.0 trained are not trained again: see tests/released/make_nights.py."""

import gzip
import os
import shutil

import pytest
from harness import flags
from old_logs import (
    HEADER,
    HERE,
    MANY,
    ODD_FILE,
    OPTIONS,
    rows,
    save,
    save_day,
    save_many,
    save_users,
    save_wide,
)
from storage_servers import put_s3, start_s3
from test_released import extract

MONDAY = [rows(("mon", hour)) for hour in range(3)]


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


def check_known(lab, data, code, **options):
    said, unchanged = train(lab, data, code, **options)
    assert "already holds" in said and unchanged, said
    return said


def compress(lab, folder):
    for file in list((lab.folder / folder).iterdir()):
        file.with_suffix(".csv.gz").write_bytes(gzip.compress(file.read_bytes()))
        file.unlink()


@pytest.mark.parametrize("later_nights", [0, 1])
def test_a_night_is_known_however_it_is_saved_again(lab, later_nights):
    restore(lab, "days")
    if later_nights:
        save_day(lab.folder, "wed")
        assert not train(lab, "wed")[1]
    check_known(lab, "mon", 0)
    shutil.copytree(lab.folder / "mon", lab.folder / "copy", copy_function=shutil.copyfile)
    check_known(lab, "copy", 0)
    compress(lab, "copy")
    check_known(lab, "copy", 0)
    save(lab.folder / "sorted.csv", sorted(sum(MONDAY, [])))
    check_known(lab, "sorted.csv", 0)


@pytest.mark.parametrize(
    "name, lines",
    [
        ("mon/1.csv", MONDAY[1] + rows("late", 1)),
        ("mon/1.csv", MONDAY[1][:1200] + rows("corrected", 1) + MONDAY[1][1201:]),
        ("moved/1.csv", MONDAY[1] + rows("late", 5000)),
        ("moved/1.csv", MONDAY[1][1000:] + rows("late", 500)),
    ],
    ids=["grown", "corrected", "grown elsewhere", "cut anew"],
)
def test_a_part_of_a_night_is_refused(lab, name, lines):
    restore(lab, "days")
    save(lab.folder / name, lines)
    check_known(lab, name, 2)
    assert not train(lab, name, accept="overlap")[1]


def test_new_rows_under_the_same_names_are_trained(lab):
    restore(lab, "days")
    for hour in range(3):
        save(lab.folder / f"mon/{hour}.csv", rows(("next monday", hour)))
    assert not train(lab, "mon")[1]


def test_new_rows_under_a_long_header_are_trained(lab):
    restore(lab, "wide")
    save_wide(lab.folder, rows("mon") + rows("late", 1))
    check_known(lab, "wide.csv", 2)
    save_wide(lab.folder, rows("corrected", 1) + rows("mon")[1:])
    check_known(lab, "wide.csv", 2)
    save_wide(lab.folder, rows("tue"))
    assert not train(lab, "wide.csv")[1]


@pytest.mark.xfail(strict=True, reason="The hashes of 0.2.0 do not tell which rows were clicks.")
def test_other_clicks_of_the_same_users_are_trained(lab):
    restore(lab, "users")
    save_users(lab.folder, "tue")
    assert not train(lab, "users/tue.csv")[1]


def test_a_recompressed_first_night_of_many_files_does_not_replace_the_series(lab):
    restore(lab, "many")
    assert not train(lab, "mon", accept="all")[1]
    save_many(lab.folder)
    compress(lab, "many")
    check_known(lab, "many", 2, init=None)


@pytest.mark.xfail(strict=True, reason="A new window looks like a correction of the first night.")
def test_another_window_of_many_files_replaces_the_series(lab):
    restore(lab, "many")
    assert not train(lab, "mon", accept="all")[1]
    shutil.rmtree(lab.folder / "many", ignore_errors=True)
    for number in range(300, 300 + MANY):
        save(lab.folder / f"many/{number}.csv", rows(number, 30))
    assert not train(lab, "many", init=None, accept="all")[1]


@pytest.mark.xfail(strict=True, reason="Files that have less than doubled pass for a correction.")
def test_a_first_night_that_has_grown_by_half_replaces_the_series(lab):
    restore(lab, "days")
    for hour in range(3):
        save(lab.folder / f"mon/{hour}.csv", rows(("mon", hour), 3750))
    assert not train(lab, "mon", init=None, accept="all")[1]


def test_the_first_command_does_not_replace_the_series(lab):
    restore(lab, "days")
    compress(lab, "mon")
    check_known(lab, "mon", 0, init=None)
    save(lab.folder / "joined.csv", sum(MONDAY, []))
    check_known(lab, "joined.csv", 0, init=None)
    shutil.rmtree(lab.folder / "mon")
    save_day(lab.folder, "mon")
    save(lab.folder / "mon/1.csv", MONDAY[1] + rows("late", 1))
    check_known(lab, "mon", 2, init=None)


def test_a_night_is_known_after_a_move_to_s3(lab):
    restore(lab, "days")
    url = start_s3(lab) + "/0.csv"
    put_s3(lab, url, (HEADER + "".join(MONDAY[0])).encode())
    check_known(lab, url, 0)


def test_a_night_is_known_after_a_move_from_s3(lab):
    restore(lab, "s3")
    check_known(lab, "mon/0.csv", 0)


def test_a_copy_of_many_files_is_known(lab):
    restore(lab, "many")
    save_many(lab.folder)
    for file in (lab.folder / "many").iterdir():
        os.utime(file)
    check_known(lab, "many", 0)
    compress(lab, "many")
    check_known(lab, "many", 2)


def test_a_resumed_job_lists_all_of_its_files(lab):
    restore(lab, "job-new")
    save_many(lab.folder)
    said, unchanged = train(lab, "many")
    assert "Resuming" in said and not unchanged
    check_known(lab, f"many/{ODD_FILE}.csv", 0)


@pytest.mark.parametrize("odd, reason", [("monday", "already holds"), ("copy", "the same rows")])
def test_a_resumed_job_looks_for_repeated_files(lab, odd, reason):
    restore(lab, f"job-{odd}")
    save_many(lab.folder, odd)
    said, unchanged = train(lab, "many", 2)
    assert reason in said and f"many/{ODD_FILE}.csv" in said and unchanged, said
