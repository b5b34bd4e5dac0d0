"""Tells one lie at a time in a real job's record, and demands that its check finds it.

Each forgery changes the history, yields, and then undoes its change. One that yields nothing has
found no place for its lie, such as a job in which no worker was replaced.
"""

from collections.abc import Iterator
from itertools import pairwise

import checks
from history import History
from workload import AUTHORS, BULK, FIRST_WITNESS, ROWS, WEIGHT_UNIT


def changed(holder, key, value) -> Iterator[None]:
    honest, holder[key] = holder[key], value
    yield
    holder[key] = honest


def add_to_model(history: History, matrix: int, column: int, amount: float) -> Iterator[None]:
    lines = history.dump[matrix]
    yield from changed(lines, (0, column), lines[0, column] + amount)


def succession(history: History):
    pairs = checks.successions(history)
    return next(((old, new) for old, new in pairs if old.all("saved") and old.sends), (None, None))


def resume_before_an_acknowledged_step(history: History):
    old, new = succession(history)
    if old:
        yield from changed(old.all("saved")[-1], "steps", new.join["step"] + 1)


def lose_a_step(history: History):
    yield from add_to_model(history, AUTHORS, 1, -1)


def lose_a_row(history: History):
    yield from add_to_model(history, ROWS, 1, -1)


def double_a_row(history: History):
    yield from add_to_model(history, ROWS, 1, 1)


def double_an_update(history: History):
    yield from add_to_model(history, FIRST_WITNESS, 1, 1)


def double_a_gradient(history: History):
    if history.job.gradients:
        yield from add_to_model(history, BULK, 1, WEIGHT_UNIT)


def double_a_sparse_push(history: History):
    if history.job.sparse:
        yield from add_to_model(history, BULK, 1, 1)


def acknowledge_a_zombie(history: History):
    old, new = succession(history)
    if old and (send := old.sends.get(old.saved - 1)):
        yield from changed(send, "t", new.join["t"] + history.skew + 0.01)


def cells(history: History) -> Iterator[list[int]]:
    reads = (read for attempt in history.attempts for read in attempt.all("read"))
    return (cell for read in reads for cell in read["cells"])


def read_one_clock_too_stale(history: History):
    for cell in cells(history):
        _, clock, _, _, ticks, _, _ = cell
        if ticks > 0 and clock - ticks == history.job.staleness:
            yield from changed(cell, 1, clock + 1)
            return


def read_an_invented_update(history: History):
    cell = next(cells(history))
    yield from changed(cell, 5, cell[5] + 1)


def let_a_clock_fall(history: History):
    before, poll = next(pair for pair in pairwise(history.polls) if any(pair[0]["clocks"][0]))
    yield from changed(poll["clocks"][0], 0, before["clocks"][0][0] - 1)


def let_an_attempt_fall(history: History):
    before, poll = history.polls[:2]
    yield from changed(poll["master"][0], 0, before["master"][0][0] - 1)


def stand_still(history: History):
    """All that follows the start of a calm time comes just too late."""
    delay, begin = checks.PROGRESS_SECONDS + 0.1, min(history.calm)[0]
    events = [event for record in history.records for event in record]
    times = [(e, key) for e in events for key in ("t", "asked", "since") if e.get(key, 0) > begin]
    changes = [changed(event, key, event[key] + delay) for event, key in times]
    for change in changes:
        next(change)
    yield
    for change in changes:
        next(change, None)


FORGERIES = {
    resume_before_an_acknowledged_step: checks.successors_resume_after_acknowledged_steps,
    lose_a_step: checks.model_holds_acknowledged_steps,
    lose_a_row: checks.each_row_counts_once,
    double_a_row: checks.each_row_counts_once,
    double_an_update: checks.each_update_counts_once,
    double_a_gradient: checks.each_gradient_counts_once,
    double_a_sparse_push: checks.each_sparse_push_counts_once,
    acknowledge_a_zombie: checks.superseded_attempts_change_nothing,
    read_one_clock_too_stale: checks.reads_are_within_the_bound,
    read_an_invented_update: checks.reads_show_only_lasting_updates,
    let_a_clock_fall: checks.status_never_goes_backward,
    let_an_attempt_fall: checks.status_never_goes_backward,
    stand_still: checks.tasks_advance_once_faults_stop,
}


def try_forgeries(history: History) -> dict[str, bool]:
    """For a history that has passed and has a model: whether each forgery was caught."""
    return {
        forge.__name__: any(check(History(history.records, history.dump)))
        for forge, check in FORGERIES.items()
        for _ in forge(history)
    }
