"""The promises about a job and its continuations, as tests of their records.

Beside the records of workers and pollers, the driver notes three kinds of events:

    loss       It began to take a shard's replicas away, and the job must `wait` so many seconds.
    resize     It asked for so many `servers`. Other faults `lasted` so long after that.
    published  What the command, `versions` and the report said at the end.
"""

import math
from collections.abc import Iterator
from functools import cache, partial
from itertools import pairwise, product

import numpy as np
from checker import verdict
from checks import PROGRESS_SECONDS, Violations, read_cells, sums_of_marks, violations
from history import Attempt, Dump, History
from record import Event
from workload import clock_at, salt_of

LATE_REPORTS = 2  # Seconds. A machine's silence begins at its last report, just before the fault.
AGE_ERROR = 0.5  # Seconds by which even the freshest status may understate a save point's age.


def first_number(history: History, task: int) -> int:
    """Of the job's own attempts. The job before may have used it too, after the save point."""
    shown = [poll["task"][task] for poll in history.polls]
    launched = [number for number, _, pid in shown if pid]
    return min(launched + [attempt.number for attempt in history.attempts_of[task]], default=1)


def first_joins(history: History) -> list[Attempt]:
    """Each task's first attempt that joined, and so found the shards as the job had loaded them."""
    return [attempts[0] for attempts in history.attempts_of.values() if attempts]


class Chain:
    """Divides the records among the jobs. Only the last job has a model."""

    def __init__(self, records: list[list[Event]], dump: Dump | None) -> None:
        self.events = sorted((e for record in records for e in record), key=lambda e: e["t"])
        self.shown_at: dict[str, float] = {}  # When status first showed each job.
        for poll in self.all("status"):
            self.shown_at.setdefault(poll["job"], poll["t"])
        self.ids = list(self.shown_at)
        self.workers = [record for record in records if record[1:] and record[1]["is"] == "join"]
        self.jobs: dict[str, History] = {}
        for job, (begin, end) in zip(self.ids, self._turns(), strict=True):
            own = [record for record in self.workers if record[1]["job"]["id"] == job]
            own += [[e for e in r if e["is"] == "status" and e["job"] == job] for r in records]
            own += [[calm for calm in self.all("calm") if begin <= calm["t"] < end]]
            self.jobs[job] = History(own, dump if job == self.ids[-1] else None)
        # The report's word on each continuation, by its id.
        self.entries = {e["job"]: e for end in self.all("published") for e in end["continuations"]}
        for job, history in self.jobs.items():
            if (point := self.start_of(job)) and (maker := self.jobs.get(point["job"])):
                history.inherited = [
                    attempt
                    for task in range(history.job.workers)
                    for attempt in maker.lineage(task)
                    if attempt.number < first_number(history, task)
                ]

    def start_of(self, job: str) -> dict | None:
        """The save point that the job went on from."""
        return self.entries.get(job, {}).get("save_point")

    def is_resize(self, job: str) -> bool:
        return bool(self.entries.get(job, {}).get("resized"))

    def _turns(self) -> Iterator[tuple[float, float]]:
        return pairwise([*self.shown_at.values(), math.inf])

    def all(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["is"] == kind]


def each_job_keeps_the_five_promises(chain: Chain) -> Violations:
    for job, history in chain.jobs.items():
        for name, messages in violations(history).items():
            yield f"job {job}, {name}: {messages[0]}"


def possible_salts(
    chain: Chain, job: str, task: int, matrix: int, ticks: int
) -> Iterator[np.ndarray]:
    """Each way in which a shard's first ticks may be divided among the job and its forebears."""
    own, point = np.full(ticks, salt_of(job)), chain.start_of(job)
    if not point or point["job"] not in chain.jobs or not chain.jobs[job].attempts_of[task]:
        yield own
        return
    join = chain.jobs[job].attempts_of[task][0].join
    cuts = {clock_at(matrix, join["step"] + more) for more in range(join["half_saved"] + 1)}
    for cut, older in product(cuts, possible_salts(chain, point["job"], task, matrix, ticks)):
        yield np.concatenate([older[:cut], own[cut:]])


def reads_show_their_own_jobs_updates_once(chain: Chain) -> Violations:
    """A failed job leaves no model, so its reads are the only evidence of what its shards held."""

    @cache
    def sums(job: str, task: int, matrix: int, ticks: int) -> list[list[int]]:
        ways = possible_salts(chain, job, task, matrix, ticks)
        return [sums_of_marks(chain.jobs[job], task, matrix, ticks, way).tolist() for way in ways]

    for job, history in chain.jobs.items():
        cells = list(read_cells(history))
        most = max((ticks for *_, (ticks, _, _) in cells), default=0)
        for reader, matrix, _, task, shard, (ticks, marks, _) in cells:
            if all(marks != way[ticks] for way in sums(job, task, matrix, most)):
                yield (
                    f"{reader} of job {job} read {ticks} updates of task {task} at shard {shard} "
                    "that are not that job's first"
                )


def late_sends(chain: Chain):
    """Each step that a worker sent once status had shown its job's continuation."""
    for job, successor in pairwise(chain.ids):
        history = chain.jobs[job]
        for attempt in history.attempts:
            for step, send in attempt.sends.items():
                if send["t"] > chain.shown_at[successor] + history.skew:
                    yield job, attempt, step


def zombies_are_not_acknowledged(chain: Chain) -> Violations:
    for job, attempt, step in late_sends(chain):
        if step < attempt.saved:
            yield f"{attempt} of job {job} had step {step} saved after its continuation began"


def rows_before(attempts: list[Attempt], step: int) -> int:
    """A step that was sent again counts as its last version."""
    counts = {sent: send["count"] for old in attempts for sent, send in old.sends.items()}
    return sum(count for sent, count in counts.items() if sent < step)


def rows_inherited(history: History, steps: dict[int, int]) -> int:
    """In so many first steps of each task."""
    return sum(
        rows_before([old for old in history.inherited if old.task == task], step)
        for task, step in steps.items()
    )


def rows_of_smallest_part(history: History) -> tuple[int, int]:
    """Bounds, which meet if a model shows which shards had the half-saved steps."""
    rows = partial(rows_inherited, history)
    joins = {first.task: first.join for first in first_joins(history)}
    if not history.dump:
        least = rows({task: join["step"] for task, join in joins.items()})
        return least, rows({task: j["step"] + j["half_saved"] for task, j in joins.items()})
    exact = min(
        rows({t: (history.authors(t, shard) < first_number(history, t)).sum() for t in joins})
        for shard in range(history.job.servers)
    )
    return exact, exact


def a_continuation_starts_from_its_save_point(chain: Chain) -> Violations:
    """Without one, it starts from the beginning."""
    for job, history in chain.jobs.items():
        point, firsts = chain.start_of(job), first_joins(history)
        if not point:
            for first in firsts:
                if first.join["step"] or first.join["half_saved"] or any(first.join["clocks"]):
                    yield f"{first} of job {job} joined at step {first.join['step']}"
            continue
        least, most = rows_of_smallest_part(history)
        if not least <= point["rows"] <= most:
            yield f"job {job} began after {least}-{most} rows, not {point['rows']}"
        for poll in history.polls:
            if 0 < poll["rows"] < point["rows"]:
                yield f"job {job} showed {poll['rows']} rows, and began with {point['rows']}"


def shown_save_points(chain: Chain) -> dict[tuple[str, int], list[Event]]:
    """The answers that named each save point, by its job and number."""
    shown: dict[tuple[str, int], list[Event]] = {}
    for poll in chain.all("status"):
        if point := poll["save_point"]:
            shown.setdefault((point["job"], point["number"]), []).append(poll)
    return shown


def facts_of(point: dict) -> dict:
    return {name: value for name, value in point.items() if name != "age_seconds"}


def submitted_at(history: History) -> float:
    """By the ages of save points. An answer may be a little old, so the earliest estimate wins."""
    shown = [(poll["asked"], poll["save_point"]) for poll in history.polls if poll["save_point"]]
    return min((asked - p["age_seconds"] - p["seconds"] for asked, p in shown), default=-math.inf)


def a_save_point_is_as_new_as_status_says(chain: Chain) -> Violations:
    """It has every step that was acknowledged before its moment, and none sent after it showed."""
    for (job, number), polls in shown_save_points(chain).items():
        point, history = polls[0]["save_point"], chain.jobs[job]
        moment = submitted_at(history) + point["seconds"]
        least = most = 0
        for task in range(history.job.workers):
            saved, sent = 0, 0
            for attempt in history.attempts_of[task]:
                early = [e["steps"] for e in attempt.all("saved") if e["t"] < moment - AGE_ERROR]
                sends = [step + 1 for step, e in attempt.sends.items() if e["t"] <= polls[0]["t"]]
                saved, sent = max([saved, *early]), max([sent, *sends])
            begun = history.attempts_of[task][0].join["step"] if history.attempts_of[task] else 0
            least += rows_before(history.lineage(task), saved)
            most += rows_before(history.lineage(task), max(sent, begun))
        if not least <= point["rows"] <= most:
            yield f"save point {number} of job {job} has {point['rows']} rows, not {least}-{most}"
        if any(facts_of(poll["save_point"]) != facts_of(point) for poll in polls):
            yield f"status told two stories of save point {number} of job {job}"


def the_newest_save_point_is_used(chain: Chain) -> Violations:
    """The driver spoils no save point, so none may be dropped before the version is made."""
    shown = shown_save_points(chain)
    for job, history in chain.jobs.items():
        polls = [poll for poll in history.polls if poll["state"] != "succeeded"]
        points = [chain.start_of(job), *(poll["save_point"] for poll in polls)]
        for successor in [new for old, new in pairwise(chain.ids) if old == job]:
            points.append(chain.start_of(successor))
        for old, new in pairwise(points):
            if old and not (new and all(new[n] >= old[n] for n in ("number", "rows", "seconds"))):
                yield f"in job {job}, the save point went from {old} to {new}"
        if (point := chain.start_of(job)) and (polls := shown.get((point["job"], point["number"]))):
            if point != facts_of(polls[0]["save_point"]):
                yield f"the report has {point}, but status showed {polls[0]['save_point']}"


def the_report_counts_the_rows_trained_again(chain: Chain) -> Violations:
    for job, successor in pairwise(chain.ids):
        if not (entry := chain.entries.get(successor)):
            continue
        history, kept = chain.jobs[job], (entry["save_point"] or {"rows": 0})["rows"]
        least = max(kept, *(poll["rows"] for poll in history.polls)) - kept
        lines = map(history.lineage, range(history.job.workers))
        most = sum(
            rows_before(line, max(max(a.sends, default=0) for a in line) + 1) for line in lines
        )
        if not least <= (again := entry["rows_trained_again"]) <= most - kept:
            yield f"job {successor} trained {again} rows again, not {least}-{most - kept}"


def the_jobs_form_one_line(chain: Chain) -> Violations:
    before = dict(zip(chain.ids, [None, *chain.ids], strict=False))
    after = dict(pairwise(chain.ids))
    for poll in chain.all("status"):
        job = poll["job"]
        if poll["continues"] != before[job]:
            yield f"job {job} continues {poll['continues']}, but followed {before[job]}"
        if job in after and poll["asked"] > chain.shown_at[after[job]]:
            if poll["state"] != ("resized" if chain.is_resize(after[job]) else "failed"):
                yield f"job {job} was {poll['state']} beside its continuation"
    for job in {record[1]["job"]["id"] for record in chain.workers} - {*chain.ids}:
        yield f"a worker ran for job {job}, which status never showed"


def only_a_lost_shard_is_given_up(chain: Chain) -> Violations:
    for job, successor in pairwise(chain.ids):
        losses = [loss for loss in chain.all("loss") if loss["job"] == job]
        if chain.is_resize(successor):
            continue
        if not losses:
            yield f"job {job} was continued, although it had lost no shard"
        elif (took := chain.shown_at[successor] - losses[0]["t"]) < losses[0][
            "wait"
        ] - LATE_REPORTS:
            yield f"job {job} was given up after {took:.1f} s, not {losses[0]['wait']} s"


def outages(chain: Chain) -> Iterator[tuple[Event, float]]:
    """Each loss, and the seconds from it until every task of the continuation had saved a step."""
    after = dict(pairwise(chain.ids))
    for loss in chain.all("loss"):
        history, firsts = chain.jobs.get(after.get(loss["job"], "")), []
        for task in range(history.job.workers) if history else ():
            saves = [e["t"] for attempt in history.attempts_of[task] for e in attempt.all("saved")]
            firsts.append(min(saves, default=math.inf))
        yield loss, max(firsts, default=math.inf) - loss["t"]


def training_goes_on_after_the_wait(chain: Chain) -> Violations:
    """A new master begins the wait again, so the limit counts from the driver's last fault."""
    for loss, seconds in outages(chain):
        if seconds > loss["lasted"] + loss["wait"] + PROGRESS_SECONDS:
            yield f"nothing was trained for {seconds:.1f} s after job {loss['job']} lost a shard"


def a_resize_trains_nothing_again(chain: Chain) -> Violations:
    for job, successor in pairwise(chain.ids):
        if not chain.is_resize(successor):
            continue
        if again := chain.entries[successor]["rows_trained_again"]:
            yield f"the resize of job {job} trained {again} rows again"
        for first in first_joins(chain.jobs[successor]):
            saved = max((old.saved for old in chain.jobs[job].attempts_of[first.task]), default=0)
            if (step := first.join["step"]) < saved:
                yield f"job {job} had {saved} steps saved, but {first} joined at {step}"


def each_resize_is_made_as_asked(chain: Chain) -> Violations:
    """The audit's tables are small, so a resize gets no more time than a fault."""
    resized = list(filter(chain.is_resize, chain.ids))
    made, requests = [chain.entries[job]["resized"]["to"] for job in resized], chain.all("resize")
    if made != [request["servers"] for request in requests]:
        yield f"the chain was resized to {made}, not {[asked['servers'] for asked in requests]}"
    for job, asked in zip(resized, requests, strict=False):
        if (took := chain.shown_at[job] - asked["t"]) > asked["lasted"] + PROGRESS_SECONDS:
            yield f"the resize to {asked['servers']} servers took {took:.1f} s"


def the_chain_publishes_one_version(chain: Chain) -> Violations:
    ends = chain.all("published")
    if not ends or chain.jobs[chain.ids[-1]].dump is None:
        yield "nothing was published"
    for end in ends:
        if end["versions"] != [chain.ids[0]]:
            yield f"the versions are of {end['versions']}, not only of the first job"
        listed = [(entry["continues"], entry["job"]) for entry in end["continuations"]]
        if listed != list(pairwise(chain.ids)):
            yield f"the report lists {listed}, but status showed {chain.ids}"
        if end["save_files"]:
            yield f"{end['save_files']} outlived the chain"
        if end["rows"] != chain.jobs[chain.ids[-1]].job.rows:
            yield f"the report counts {end['rows']} rows"
    for poll in chain.all("status"):
        if poll["state"] == "succeeded" and poll["job"] != chain.ids[-1]:
            yield f"job {poll['job']} succeeded, and was continued too"


CHECKS = [
    each_job_keeps_the_five_promises,
    reads_show_their_own_jobs_updates_once,
    zombies_are_not_acknowledged,
    a_continuation_starts_from_its_save_point,
    a_save_point_is_as_new_as_status_says,
    the_newest_save_point_is_used,
    the_report_counts_the_rows_trained_again,
    the_jobs_form_one_line,
    only_a_lost_shard_is_given_up,
    training_goes_on_after_the_wait,
    a_resize_trains_nothing_again,
    each_resize_is_made_as_asked,
    the_chain_publishes_one_version,
]


def broken(chain: Chain) -> dict[str, list[str]]:
    """By the name of each check that failed."""
    found = {check.__name__: list(check(chain)) for check in CHECKS}
    return {name: messages[:3] for name, messages in found.items() if messages}


def describe(chain: Chain) -> str:
    lines = [f"Job {job}\n{verdict(history)[1]}\n" for job, history in chain.jobs.items()]
    lines.append(f"steps that zombies sent after a swap: {len(list(late_sends(chain)))}")
    lines.append(f"save points that status showed: {len(shown_save_points(chain))}")
    for job, entry in chain.entries.items():
        history = chain.jobs[job]
        halves = sum(first.join["half_saved"] for first in first_joins(history))
        whole = rows_inherited(history, {a.task: a.join["step"] for a in first_joins(history)})
        lines.append(f"from {entry['save_point']}: {whole} rows and {halves} half-saved steps")
    lines += [f"{loss['how']}: trained again after {took:.1f} s" for loss, took in outages(chain)]
    for job, asked in zip(filter(chain.is_resize, chain.ids), chain.all("resize"), strict=False):
        lines.append(f"resized to {asked['servers']} in {chain.shown_at[job] - asked['t']:.1f} s")
    return "\n".join(lines)
