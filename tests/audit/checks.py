"""The five promises, as tests of a history. Each check yields its violations.

A missing or shortened record can hide a violation, but never makes one up.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import combinations, pairwise, product

import numpy as np
from history import History
from workload import (
    BULK,
    FIRST_WITNESS,
    ROWS,
    SPARSE_SIZE,
    SPARSE_WIDTH,
    WEIGHT_UNIT,
    clock_at,
    gradient_keys,
    mark,
    period,
    sparse_push,
)

PROGRESS_SECONDS = 30
ROLES = ("master", "server", "task")

Violations = Iterator[str]


def cells(history: History) -> Iterator[tuple[int, int]]:
    """Each (task, shard) of the model, if there is one."""
    return product(range(history.job.workers if history.dump else 0), range(history.job.servers))


def successions(history: History):
    """Each pair of an attempt and a later one of its task."""
    for attempts in history.attempts_of.values():
        yield from ((old, new) for old, new in combinations(attempts, 2) if old.number < new.number)


def sums_of_marks(
    history: History, task: int, matrix: int, ticks: int, salts: np.ndarray | int
) -> np.ndarray:
    """Entry n is what n ticks add up to. One salt serves all ticks, or each has its own."""
    clocks = history.first_clock(task, matrix) + np.resize(salts, ticks) + np.arange(ticks)
    return np.concatenate([[0], mark(task, matrix, clocks).cumsum()])


def read_cells(history: History):
    for attempt in history.attempts:
        for read in attempt.all("read"):
            for matrix, clock, task, shard, *values in read["cells"]:
                yield attempt, matrix, clock, task, shard, values


def successors_resume_after_acknowledged_steps(history: History) -> Violations:
    for old, new in successions(history):
        if new.join["step"] < old.saved:
            yield f"{old} had {old.saved} steps saved, but {new} resumed at {new.join['step']}"


def model_holds_acknowledged_steps(history: History) -> Violations:
    for task, shard in cells(history):
        authors = history.authors(task, shard)
        for attempt in history.attempts_of[task]:
            if (authors <= attempt.number).sum() < attempt.saved:
                yield f"{attempt} had {attempt.saved} steps saved, but shard {shard} lost some"


def each_row_counts_once(history: History) -> Violations:
    if history.dump:
        counts = history.table(ROWS, history.job.rows, 1)[:, 0]
        for row in np.flatnonzero(counts != 1):
            yield f"input row {row} was counted {counts[row]} times"


def each_update_counts_once(history: History) -> Violations:
    if not history.dump:
        return
    job = history.job
    steps = [history.steps(task, 0) for task in range(job.workers)]
    for attempt in history.attempts:
        for finish in attempt.all("finish"):
            # Only an acknowledged end is final: a successor may cut the same rows differently.
            if attempt.saved == finish["steps"] != steps[attempt.task]:
                yield f"{attempt} ended with {finish['steps']} steps, not {steps[attempt.task]}"
    for matrix in range(FIRST_WITNESS, job.matrices):
        table = history.table(matrix, job.workers * job.servers, 3).reshape(job.workers, -1, 3)
        for task, shard in cells(history):
            ticks, salts = (
                history.ticks(task, matrix, steps[task]),
                history.salts(task, shard, matrix),
            )
            wanted = [ticks, sums_of_marks(history, task, matrix, ticks, salts)[-1]]
            if ((found := table[task, shard, :2]) != wanted).any():
                yield f"task {task} matrix {matrix} shard {shard} holds {found}, not {wanted}"
    bulk = history.dump[BULK][:, 1].sum() if BULK in history.dump else 0
    if not (job.gradients or job.sparse) and bulk != sum(steps) * job.bulk_keys:
        yield f"the bulk load adds up to {bulk}, not {sum(steps) * job.bulk_keys}"


def each_gradient_counts_once(history: History) -> Violations:
    job = history.job
    if not (history.dump and job.gradients):
        return
    pushes = np.zeros(job.weights, np.int32)
    for task in range(job.workers):
        for step in range(history.steps(task, 0)):
            pushes[gradient_keys(job, task, step, job.bulk_keys, job.weights)] += 1
    weights = history.table(BULK, job.weights, 1)[:, 0].astype(np.float32) / WEIGHT_UNIT
    for key in np.flatnonzero(weights != pushes):
        yield f"weight {key} is {weights[key]} units after {pushes[key]} pushes"


def each_sparse_push_counts_once(history: History) -> Violations:
    job = history.job
    if not (history.dump and job.sparse):
        return
    sums = np.zeros((SPARSE_SIZE, SPARSE_WIDTH), np.float32)
    for task in range(job.workers):
        for step in range(history.steps(task, 0)):
            keys, rows = sparse_push(task, step, job.bulk_keys)
            sums[keys] += rows
    found = history.table(BULK, SPARSE_SIZE, SPARSE_WIDTH)
    for key in np.flatnonzero((found != sums).any(axis=1)):
        yield f"sparse row {key} is {found[key]}, not {sums[key]}"


def applied_steps_cover_the_same_rows(history: History) -> Violations:
    for task in history.attempts_of if history.dump else ():
        sends = {attempt.number: attempt.sends for attempt in history.lineage(task)}
        versions = defaultdict(set)
        shards = range(history.job.servers)
        for authors in {tuple(history.authors(task, shard).tolist()) for shard in shards}:
            for step, author in enumerate(authors):
                if send := sends.get(author, {}).get(step):
                    versions[step].add((*send["cursor"], send["rows"]))
        for step, found in versions.items():
            if len(found) > 1:
                yield f"shards hold step {step} of task {task} over different rows: {found}"
            elif any(min(found)[2:4] != after[:2] for after in versions.get(step + 1, ())):
                yield f"step {step + 1} of task {task} does not begin where step {step} ended"


def superseded_attempts_change_nothing(history: History) -> Violations:
    for task, shard in cells(history):
        first = 0
        for number, (count, total) in enumerate(history.shares[task, shard].tolist(), 1):
            if total != sum(range(first, first + count)):
                yield f"shard {shard} took steps of task {task} attempt {number} out of turn"
            first += count
    for new in history.attempts if history.dump else ():
        # When it joined, some shard lacked its first step and all lacked those beyond its redos.
        shares = history.shares[new.task, :, : new.number - 1, 0].sum(axis=1)
        step, limit = new.join["step"], new.join["step"] + new.join["half_saved"]
        if shares.min() > step or shares.max() > limit:
            yield f"{new} resumed at steps {step}-{limit}, but earlier attempts reached {shares}"
    for old, new in successions(history):
        for step, send in old.sends.items():
            if step < old.saved and send["t"] > new.join["t"] + history.skew:
                yield f"{old} sent step {step} after {new} had joined, and it was acknowledged"


def workers_meet_no_error(history: History) -> Violations:
    for attempt in history.attempts if history.dump else ():
        yield from (f"{attempt}: {error['why']}" for error in attempt.all("error"))


def reads_are_within_the_bound(history: History) -> Violations:
    for reader, matrix, clock, task, shard, (ticks, _, _) in read_cells(history):
        if ticks >= clock - history.job.staleness or history.job.elastic:
            continue
        # A retired task has no later updates to wait for.
        if history.dump:
            steps = history.steps(task, shard)
        else:
            steps = max((attempt.saved for attempt in history.attempts_of[task]), default=0)
        if ticks < clock_at(matrix, steps):
            yield (
                f"{reader} read matrix {matrix} at clock {clock}, "
                f"and shard {shard} had only {ticks} updates of task {task}"
            )


def lags_behind_joiners(history: History):
    """For each read of an elastic job: how many clocks old each task's first unseen update is.

    That includes tasks that joined after the read. An update that never came has no lag.
    """
    tasks = range(history.job.workers)

    @cache
    def first_clocks_and_ticks(matrix: int) -> np.ndarray:
        firsts = [history.first_clock(task, matrix) for task in tasks]
        steps = [0 if history.missed(task) is None else history.steps(task, 0) for task in tasks]
        return np.array([firsts, [history.ticks(task, matrix, steps[task]) for task in tasks]])

    for reader in history.attempts if history.dump else ():
        for read in reader.all("least"):
            first, final = first_clocks_and_ticks(read["matrix"])
            seen = np.zeros(len(tasks), np.int64)
            seen[: len(read["ticks"])] = read["ticks"]
            yield reader, read, np.where(seen < final, read["clock"] - first - seen, -1)


def reads_are_within_the_bound_of_tasks_that_join(history: History) -> Violations:
    for reader, read, lags in lags_behind_joiners(history):
        if lags.max() > history.job.staleness:
            yield (
                f"{reader} read matrix {read['matrix']} at clock {read['clock']} without the "
                f"update of task {lags.argmax()} at clock {read['clock'] - lags.max()}"
            )


def reads_show_only_lasting_updates(history: History) -> Violations:
    @cache
    def lasting(task: int, shard: int, matrix: int) -> list[tuple[int, int]]:
        first = -(history.missed(task) or 0) % period(matrix)
        authors = history.authors(task, shard)[first :: period(matrix)]
        salts = history.salts(task, shard, matrix)
        marks = sums_of_marks(history, task, matrix, len(authors), salts)
        return list(zip(marks.tolist(), [0, *authors.cumsum().tolist()], strict=True))

    for reader, matrix, _, task, shard, (ticks, *sums) in (
        read_cells(history) if history.dump else ()
    ):
        if lasting(task, shard, matrix)[ticks : ticks + 1] != [tuple(sums)]:
            yield (
                f"{reader} read {ticks} updates of task {task} in matrix {matrix} at shard "
                f"{shard} that are not the model's first {ticks}"
            )


def reads_show_the_gradients_of_their_steps(history: History) -> Violations:
    """One read takes both, so what the checks above prove of the count holds for the weight."""
    for reader in history.attempts:
        for read in reader.all("weight"):
            if read["value"] != read["steps"]:
                yield f"{reader} read a weight of {read['value']} beside {read['steps']} steps"


def status_never_goes_backward(history: History) -> Violations:
    """Compares each answer with all that had arrived, at any poller, before it was asked for."""

    def numbers(poll: dict) -> dict[str, int]:
        found = {"the count of trained rows": poll["rows"]}
        for role in ROLES:
            found |= {f"{role} {n}'s attempt": who[0] for n, who in enumerate(poll[role])}
        for task, clocks in enumerate(poll["clocks"]):
            found |= {f"task {task}'s clock {m}": clock for m, clock in enumerate(clocks)}
        return found | {f"task {task}'s end": 1 for task in poll["finished"]}

    def compare(earlier: dict[str, int], poll: dict) -> Violations:
        now = numbers(poll)
        for name, value in earlier.items():
            if now.get(name, 0) < value:
                yield f"{name} fell from {value} to {now.get(name)} at {poll['t']}"

    for record in history.records:  # One poller's answers are in order whatever its clock says.
        for before, poll in pairwise(event for event in record if event["is"] == "status"):
            yield from compare(numbers(before), poll)
    arrived = sorted(history.polls, key=lambda poll: -poll["t"])
    highest: dict[str, int] = {}
    for poll in history.polls:
        while arrived and arrived[-1]["t"] + history.skew < poll["asked"]:
            for name, value in numbers(arrived.pop()).items():
                highest[name] = max(value, highest.get(name, 0))
        yield from compare(highest, poll)


def status_shows_only_saved_clocks(history: History) -> Violations:
    for poll in history.polls:
        for task, clocks in enumerate(poll["clocks"]):
            shown = poll["task"][task][0]
            limits = [a.join["step"] for a in history.attempts_of[task] if a.number > shown]
            limits += [history.steps(task, 0)] if history.dump else []
            if not limits or (missed := history.missed(task)) is None:
                continue
            if any(c > clock_at(m, missed + min(limits)) for m, c in enumerate(clocks)):
                yield f"status showed task {task} at {clocks}, but only {min(limits)} steps lasted"


def an_attempt_is_one_process(history: History) -> Violations:
    places = defaultdict(set)
    for poll, role in product(history.polls, ROLES):
        for index, (number, host, pid) in enumerate(poll[role]):
            if pid:
                places[role, index, number].add((host, pid))
    for (role, index, number), found in places.items():
        if len(found) > 1:
            yield f"{role} {index} attempt {number} was each of {sorted(found)}"
    for one, other in pairwise(history.attempts):
        if (one.task, one.number) == (other.task, other.number):
            yield f"{one} joined twice, as pids {one.pid} and {other.pid}"
    for attempt in history.attempts:
        for _, pid in places["task", attempt.task, attempt.number]:
            if pid != attempt.pid:
                yield f"{attempt} was pid {attempt.pid}, but status showed {pid}"


def a_task_joins_once(history: History) -> Violations:
    for old, new in successions(history):
        if old.missed != new.missed:
            yield f"{old} counted its steps from clock {old.missed}, and {new} from {new.missed}"


def stalls(history: History) -> Iterator[tuple[float, int, float]]:
    """(Seconds, task, start) for each time without faults in which a task was not seen to move."""
    for task in range(history.job.workers):
        attempts = history.attempts_of[task]
        seen = [(e["t"], e["steps"]) for attempt in attempts for e in attempt.all("saved")]
        shown = [poll for poll in history.polls if poll["clocks"][task:]]
        seen += [(poll["t"], max(poll["clocks"][task], default=0)) for poll in shown]
        moves, steps = [], 0
        for moment, count in sorted(seen):
            if count > steps:
                moves.append(moment)
                steps = count
        ends = [poll["t"] for poll in shown if task in poll["finished"]]
        if history.dump and moves and steps == history.steps(task, 0):
            ends.append(moves[-1])
        born = shown[0]["t"] if shown else history.end
        may_join = history.job.elastic and task >= history.first_tasks
        for begin, end in history.calm:
            begin = max(begin, born) if may_join else begin
            end = min(end, history.end, *ends)
            moments = [begin, *(moment for moment in moves if begin < moment < end), end]
            yield from ((after - start, task, start) for start, after in pairwise(moments))


def tasks_advance_once_faults_stop(history: History) -> Violations:
    for seconds, task, start in stalls(history):
        if seconds > PROGRESS_SECONDS:
            yield f"task {task} stood still for {seconds:.1f} s from {start:.1f}, with no fault"


PROMISES = {
    "acknowledged updates survive": [
        successors_resume_after_acknowledged_steps,
        model_holds_acknowledged_steps,
    ],
    "exactly once": [
        each_row_counts_once,
        each_update_counts_once,
        each_gradient_counts_once,
        each_sparse_push_counts_once,
        applied_steps_cover_the_same_rows,
        superseded_attempts_change_nothing,
        workers_meet_no_error,
    ],
    "bounded staleness": [
        reads_are_within_the_bound,
        reads_are_within_the_bound_of_tasks_that_join,
        reads_show_only_lasting_updates,
        reads_show_the_gradients_of_their_steps,
    ],
    "status never goes backward": [
        status_never_goes_backward,
        status_shows_only_saved_clocks,
        an_attempt_is_one_process,
        a_task_joins_once,
    ],
    "progress": [tasks_advance_once_faults_stop],
}


def violations(history: History) -> dict[str, list[str]]:
    """By the name of each check that failed."""
    found = {c.__name__: list(c(history)) for checks in PROMISES.values() for c in checks}
    return {name: messages for name, messages in found.items() if messages}
