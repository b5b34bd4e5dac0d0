"""Each check must fail on a record that was doctored to break it."""

import math
from types import SimpleNamespace

import numpy as np
import pytest
from checker import verdict
from checks import PROGRESS_SECONDS, PROMISES, stalls, violations
from history import History, by_job, parse_dump
from record import Record, read_events
from workload import (
    AUTHORS,
    BULK,
    FIRST_WITNESS,
    GRADIENTS_SIZE,
    ROWS,
    WEIGHT_UNIT,
    clock_at,
    gradient_keys,
    mark,
    period,
    sparse_push,
)

JOB = {"workers": 2, "servers": 2, "staleness": 1, "matrices": 5, "rows": 12, "bulk_keys": 1}
MATRICES = range(JOB["matrices"])
# Task 0 dies with step 3 saved at shard 0 only. Each step takes a second.
AUTHORS_OF = {
    (0, 0): [1, 1, 1, 1, 2, 2],
    (0, 1): [1, 1, 1, 2, 2, 2],
    (1, 0): [1] * 6,
    (1, 1): [1] * 6,
}


def cell(task, matrix, authors):
    sent = authors[:: period(matrix)]
    return [len(sent), sum(mark(task, matrix, clock) for clock in range(len(sent))), sum(sent)]


def model(authors_of):
    dump = {ROWS: [[row, 1] for row in range(12)], BULK: [[0, 12]], AUTHORS: []}
    for (task, shard), authors in authors_of.items():
        for attempt in set(authors):
            steps = [step for step, author in enumerate(authors) if author == attempt]
            dump[AUTHORS].append([(attempt - 1) * 4 + task * 2 + shard, len(steps), sum(steps)])
        for matrix in MATRICES[FIRST_WITNESS:]:
            dump.setdefault(matrix, []).append([task * 2 + shard, *cell(task, matrix, authors)])
    return {matrix: np.array(lines) for matrix, lines in dump.items()}


def read(clock, task, shard, authors):
    values = cell(task, FIRST_WITNESS, authors)
    return {"is": "read", "t": clock, "cells": [[FIRST_WITNESS, clock, task, shard, *values]]}


def worker(task, attempt, steps, half_saved=0):
    join = {"task": task, "attempt": attempt, "step": steps[0], "half_saved": half_saved}
    join["clocks"] = [clock_at(matrix, steps[0]) for matrix in MATRICES]
    events = [{"is": "open", "t": 0, "pid": task * 10 + attempt}]
    events.append({"is": "join", "t": steps[0], "job": JOB} | join)
    for step in steps:
        events.append(read(step, 1 - task, 0, AUTHORS_OF[1 - task, 0][: max(0, step - 1)]))
        cursor = [0, step, 0, step + 1]
        events.append({"is": "send", "t": step, "step": step, "cursor": cursor, "rows": step})
        events.append({"is": "saved", "t": step + 1, "steps": step + 1})
    return events


def poll(step):
    attempt = 1 if step <= 3 else 2
    event = {"is": "status", "asked": step, "t": step + 0.1, "rows": step, "finished": []}
    event |= {"master": [[1, "a", 90]], "server": [[1, "a", 91], [1, "b", 92]]}
    event["task"] = [[attempt, "a", attempt], [1, "a", 11]]
    return event | {"clocks": [[clock_at(matrix, step) for matrix in MATRICES] for _ in range(2)]}


@pytest.fixture
def run():
    return SimpleNamespace(
        first=worker(0, 1, range(4))[:-1],
        second=worker(0, 2, range(3, 6), half_saved=1) + [{"is": "finish", "t": 6, "steps": 6}],
        other=worker(1, 1, range(6)),
        polls=[poll(step) for step in range(7)],
        extra=[],
        dump=model(AUTHORS_OF),
        calm=[(0, math.inf)],
    )


def history_of(run):
    return History([run.first, run.second, run.other, run.polls, run.extra], run.dump, run.calm)


def sends(events):
    return {event["step"]: event for event in events if event["is"] == "send"}


def change_model(run, matrix, column):
    run.dump[matrix][0, column] += 1


def with_authors(run, shard, authors):
    run.dump = model(AUTHORS_OF | {(0, shard): authors})


def with_gradients(run, error):
    """Gives one weight that many pushes too many."""
    job = JOB | {"gradients": True, "weights": GRADIENTS_SIZE}
    run.first[1]["job"] = job
    keys = [gradient_keys(SimpleNamespace(**job), t, s, 1) for t in range(2) for s in range(6)]
    run.dump[BULK] = np.column_stack(np.unique(keys, return_counts=True)).astype(float)
    run.dump[BULK][-1, 1] += error
    run.dump[BULK][:, 1] *= WEIGHT_UNIT


def with_sparse_rows(run, steps):
    """Task 1 pushed in these steps."""
    run.first[1]["job"] = JOB | {"sparse": True}
    pushes = [sparse_push(0, s, 1) for s in range(6)] + [sparse_push(1, s, 1) for s in steps]
    keys, rows = map(np.concatenate, zip(*pushes, strict=True))
    run.dump[BULK] = np.array([[key, *rows[keys == key].sum(axis=0)] for key in np.unique(keys)])


def with_late_task(run, reader, clock, ticks):
    """Task 1 joined at clock 2. The reader saw so many updates of each task."""
    run.first[1]["job"] = JOB | {"elastic": True}
    run.other[1]["clocks"] = [clock_at(matrix, 2) for matrix in MATRICES]

    def marks(matrix, count):
        return sum(mark(1, matrix, clock_at(matrix, 2) + tick) for tick in range(count))

    for matrix in MATRICES[FIRST_WITNESS:]:
        for line in run.dump[matrix][JOB["servers"] :]:  # Task 1's cells.
            line[2] = marks(matrix, line[1])
    for event in run.first + run.second:
        for seen in event.get("cells", []):
            seen[5] = marks(FIRST_WITNESS, seen[4])
    reader.append({"is": "least", "t": 5, "matrix": FIRST_WITNESS, "clock": clock, "ticks": ticks})


def delay_everything_after_step_4(run):
    for event in run.second + run.other + run.polls:
        if event["t"] > 4.5:
            event.update({key: event[key] + 30 for key in ("t", "asked") if key in event})


def stale_answer_at_another_poller(run):
    run.extra.append(poll(1) | {"asked": 2.5, "t": 2.6})


DOCTORS = {
    "successors_resume_after_acknowledged_steps": [
        lambda run: run.first.append({"is": "saved", "t": 3, "steps": 4}),
    ],
    "model_holds_acknowledged_steps": [
        lambda run: with_authors(run, 1, [1, 1, 2, 2, 2, 2]),  # Lost, and then redone.
        lambda run: with_authors(run, 1, [1, 1, 1, 2, 2]),
    ],
    "each_row_counts_once": [
        lambda run: change_model(run, ROWS, 1),
        lambda run: run.dump.update({ROWS: run.dump[ROWS][1:]}),
    ],
    "each_update_counts_once": [
        lambda run: change_model(run, FIRST_WITNESS, 1),
        lambda run: change_model(run, FIRST_WITNESS + 1, 2),  # One update in another's place.
        lambda run: change_model(run, BULK, 1),
        lambda run: run.other.extend(
            {"is": kind, "t": 7, "steps": 7} for kind in ("saved", "finish")
        ),
    ],
    "each_gradient_counts_once": [
        lambda run: with_gradients(run, 1),
        lambda run: with_gradients(run, -1),
        lambda run: with_gradients(run, 0.01),
    ],
    "each_sparse_push_counts_once": [
        lambda run: with_sparse_rows(run, range(5)),
        lambda run: with_sparse_rows(run, [*range(6), 2]),
        lambda run: with_sparse_rows(run, [*range(5), 2]),
    ],
    "applied_steps_cover_the_same_rows": [
        lambda run: sends(run.second)[3].update(rows=99),
        lambda run: sends(run.other)[2].update(cursor=[0, 1, 0, 3]),
    ],
    "superseded_attempts_change_nothing": [
        lambda run: with_authors(run, 1, [1, 1, 1, 1, 2, 2]),  # Its half-pushed step landed late.
        lambda run: with_authors(run, 0, [1, 1, 1, 1, 1, 2]),
        lambda run: with_authors(run, 1, [1, 1, 2, 1, 2, 2]),
        lambda run: sends(run.first)[2].update(t=5),
    ],
    "workers_meet_no_error": [lambda run: run.other.append({"is": "error", "t": 6, "why": "gap"})],
    "reads_are_within_the_bound": [
        lambda run: run.other.append(read(4, 0, 0, [1, 1])),
        lambda run: (run.other.append(read(4, 0, 0, [1, 1])), setattr(run, "dump", None)),
    ],
    "reads_are_within_the_bound_of_tasks_that_join": [
        lambda run: with_late_task(run, run.second, 4, [4]),  # It joined below this read's needs.
        lambda run: with_late_task(run, run.second, 5, [5, 1]),
        lambda run: with_late_task(run, run.other, 2, []),  # Its own first read.
    ],
    "reads_show_only_lasting_updates": [
        lambda run: run.other.append(read(4, 0, 1, [1, 1, 1, 1])),
        lambda run: run.other.append(read(6, 0, 1, [1, 1, 1, 2, 2, 2, 2])),
    ],
    "reads_show_the_gradients_of_their_steps": [
        lambda run: run.other.append({"is": "weight", "t": 4, "value": 3.0, "steps": 4}),
    ],
    "status_never_goes_backward": [
        lambda run: run.polls[5].update(clocks=poll(3)["clocks"]),
        lambda run: run.polls[5].update(task=poll(3)["task"]),
        lambda run: run.polls[2].update(master=[[2, "a", 93]]),
        lambda run: run.polls[2].update(server=[[2, "a", 93], [1, "b", 92]]),
        lambda run: run.polls[5].update(finished=[1]),
        stale_answer_at_another_poller,
    ],
    "status_shows_only_saved_clocks": [lambda run: run.polls[3].update(clocks=poll(4)["clocks"])],
    "an_attempt_is_one_process": [
        lambda run: run.polls[2].update(server=[[1, "c", 91], [1, "b", 92]]),
        lambda run: run.extra.extend(worker(1, 1, range(1))),
        lambda run: run.other[0].update(pid=77),
    ],
    "a_task_joins_once": [lambda run: run.second[1].update(clocks=[9] * len(MATRICES))],
    "tasks_advance_once_faults_stop": [delay_everything_after_step_4],
}


def test_an_honest_record_passes(run):
    kept, report = verdict(history_of(run))
    assert kept and report.count(": kept") == len(PROMISES)


def test_every_check_has_a_doctor():
    assert set(DOCTORS) == {check.__name__ for checks in PROMISES.values() for check in checks}


@pytest.mark.parametrize(
    "check, index", [(check, index) for check in DOCTORS for index in range(len(DOCTORS[check]))]
)
def test_a_doctored_record_fails(run, check, index):
    DOCTORS[check][index](run)
    assert check in violations(history_of(run))
    assert not verdict(history_of(run))[0]


@pytest.mark.parametrize("record", ["first", "second", "other", "polls"])
def test_a_lost_or_shortened_record_is_no_violation(run, record):
    while events := getattr(run, record):
        events.pop()
        assert violations(history_of(run)) == {}


def test_what_is_allowed_passes(run):
    run.other.append(read(9, 0, 0, AUTHORS_OF[0, 0]))  # Of a task that has retired.
    run.extra.append(poll(1) | {"t": 5})  # A slow answer.
    with_gradients(run, 0)
    delay_everything_after_step_4(run)
    run.calm = [(20, math.inf)]
    assert violations(history_of(run)) == {}


def test_an_honest_late_task_passes(run):
    with_late_task(run, run.second, 3, [2])
    with_late_task(run, run.second, 5, [4, 2])
    with_late_task(run, run.other, 8, [6, 5])  # Task 0 has retired.
    assert violations(history_of(run)) == {}


@pytest.mark.parametrize(
    "elastic, clocks_at, stalled",
    [
        (True, lambda t: [[t]], set()),
        (True, lambda t: [[t], [t]] if t > 40 else [[t]], set()),
        (True, lambda t: [[t], [0]] if t > 40 else [[t]], {1}),
        (True, lambda t: [[t]] if t > 40 else [], {0}),
        (False, lambda t: [[t]], {1}),
    ],
    ids=["never joins", "joins late", "joins and stands", "starts late", "is missing"],
)
def test_only_a_task_that_has_yet_to_join_may_stand_still(elastic, clocks_at, stalled):
    polls = [poll(t) | {"job": "a", "clocks": clocks_at(t)} for t in range(80)]
    (history,) = by_job([polls, [{"is": "calm", "since": 0, "t": 80}]], 2, elastic)
    assert {task for seconds, task, _ in stalls(history) if seconds > PROGRESS_SECONDS} == stalled


def test_honest_sparse_rows_pass(run):
    with_sparse_rows(run, range(6))
    assert violations(history_of(run)) == {}


def test_says_what_it_could_not_check(run):
    run.dump, run.polls, run.calm = None, [], []
    assert verdict(history_of(run))[1].count("NOT CHECKED") == 3


def test_a_record_can_be_read_however_it_was_cut(tmp_path):
    record = Record(tmp_path, "cut")
    record.add("send", step=1)
    record.flush()
    (path,) = tmp_path.iterdir()
    whole, events = path.read_bytes(), read_events(path)
    assert events[-1]["step"] == 1
    for size in range(len(whole)):
        path.write_bytes(whole[:size])
        assert read_events(path) in ([], events[:1], events)


def test_a_dump_keeps_all_64_bits():
    assert parse_dump(f"2\t7\t{2**62 + 1}\t-3\n")[2].tolist() == [[7, 2**62 + 1, -3]]
