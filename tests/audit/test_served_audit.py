"""Short runs of served.py, and its checks on forged records."""

import numpy as np
import pytest

from test_promises import run  # isort: skip
from harness import SANITIZED
from served_checks import PROMISES, broken_promises
from served_traffic import EXPIRE_AFTER, MIN_COUNT, IdCount

RUNS = {
    "faults": ["--steps", "day", "hour", "day", "faults", "lost_worker"],
    "versions": ["--steps", "damage", "refusal", "leftovers", "rollback"],
    "races": ["--storage=web", "--steps", "rollback_in_job", "later_job"],
}


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's runtime must be loaded before bad_disk")
@pytest.mark.parametrize("name", RUNS)
def test_every_answer_is_of_one_whole_version(name, tmp_path):
    run("served.py", ["--seed=1", *RUNS[name]], tmp_path, needs_root=False)


def honest_record():
    """Version 2 is published from second 10 to 12, 3 is refused, and 1 is back from 20 to 22."""
    record = {"kept": {"is": "kept", "t": 30, "files": {"1": "f1", "3": "f3"}, "strays": []}}
    for n in 1, 2, 3:
        held = {"bits": f"b{n}", "scores": [f"x{n}", f"y{n}"]}
        facts = {"files": f"f{n}", "ids": [n, "i"], "counted": [n, "i"], "whole": held} | held
        record[f"version {n}"] = {"is": "version", "t": n, "version": n} | facts
    for since, n in (0, 1), (10, 2), (20, 1):
        change = {"is": "change", "since": since, "t": since + 2}
        record[f"change {since}"] = change | {"service": "s", "version": n}
    for since, n in (5, 1), (11, 1), (15, 2), (25, 1):
        answer = {"is": "answer", "since": since, "t": since + 2, "status": 200, "request": 0}
        record[f"answer {since}"] = answer | {"service": "s", "version": n, "scores": f"x{n}"}
    return record


FORGERIES = [
    ("answer 5", {"status": 503}, "no_request_fails"),
    ("answer 5", {"status": None}, "no_request_fails"),
    ("answer 11", {"version": 2}, "answers_equal_predict"),
    ("answer 11", {"scores": "y1"}, "answers_equal_predict"),
    ("answer 5", {"version": 2, "scores": "x2"}, "answers_follow_the_folder"),
    ("answer 25", {"version": 2, "scores": "x2"}, "answers_follow_the_folder"),
    ("answer 25", {"version": 3, "scores": "x3"}, "answers_follow_the_folder"),
    ("answer 15", {"is": "note"}, "every_change_was_seen"),
    ("version 2", {"bits": "b1"}, "chains_equal_whole_models"),
    ("version 3", {"scores": ["x3", "y2"]}, "chains_equal_whole_models"),
    ("version 2", {"ids": [2, "j"]}, "ids_equal_the_count"),
    ("kept", {"files": {"1": "f1", "3": ""}}, "kept_versions_stay_whole"),
    ("kept", {"strays": ["parts/old.weights"]}, "unneeded_parts_go"),
]


def test_an_honest_record_passes_and_every_promise_has_a_forgery():
    assert not broken_promises(honest_record().values())
    assert {promise for _, _, promise in FORGERIES} == {each.__name__ for each in PROMISES}


@pytest.mark.parametrize(("event", "forged", "promise"), FORGERIES)
def test_a_forged_record_is_caught(event, forged, promise):
    record = honest_record()
    record[event] |= forged
    assert list(broken_promises(record.values())) == [promise]


def test_the_count_admits_across_jobs_and_expires_by_days_with_a_job():
    count = IdCount().after(1, np.array([7] * (MIN_COUNT - 1) + [8]))
    assert not count.last_used
    count = count.after(1, np.array([7]))
    for day in range(1, EXPIRE_AFTER + 2):
        assert list(count.last_used) == [7]
        count = count.after(10 * day, np.empty(0))
    assert not count.last_used
