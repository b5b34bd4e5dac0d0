"""The promises about a job and its continuations, as tests of their records.

Beside the records of workers and pollers, the driver notes two kinds of events:

    loss       It began to take a shard's replicas away, and the job must `wait` so many seconds.
    published  What the command, `versions` and the report said at the end.
"""

import math
from collections.abc import Iterator
from functools import cache
from itertools import pairwise

from checker import verdict
from checks import PROGRESS_SECONDS, Violations, read_cells, sums_of_marks, violations
from history import Dump, History
from record import Event

LATE_REPORTS = 2  # Seconds. A machine's silence begins at its last report, just before the fault.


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

    def _turns(self) -> Iterator[tuple[float, float]]:
        return pairwise([*self.shown_at.values(), math.inf])

    def all(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["is"] == kind]


def each_job_keeps_the_five_promises(chain: Chain) -> Violations:
    for job, history in chain.jobs.items():
        for name, messages in violations(history).items():
            yield f"job {job}, {name}: {messages[0]}"


def reads_show_their_own_jobs_updates_once(chain: Chain) -> Violations:
    """A failed job leaves no model, so its reads are the only evidence of what its shards held."""

    @cache
    def sums(job: str, task: int, matrix: int, ticks: int) -> list[int]:
        return sums_of_marks(chain.jobs[job], task, matrix, ticks).tolist()

    for job, history in chain.jobs.items():
        cells = list(read_cells(history))
        most = max((ticks for *_, (ticks, _, _) in cells), default=0)
        for reader, matrix, _, task, shard, (ticks, marks, _) in cells:
            if marks != sums(job, task, matrix, most)[ticks]:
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


def a_continuation_starts_from_the_beginning(chain: Chain) -> Violations:
    for job, history in chain.jobs.items():
        for attempt in history.attempts:
            if attempt.number == 1 and (attempt.join["step"] or any(attempt.join["clocks"])):
                yield f"{attempt} of job {job} joined at step {attempt.join['step']}"


def the_jobs_form_one_line(chain: Chain) -> Violations:
    before = dict(zip(chain.ids, [None, *chain.ids], strict=False))
    after = dict(pairwise(chain.ids))
    for poll in chain.all("status"):
        job = poll["job"]
        if poll["continues"] != before[job]:
            yield f"job {job} continues {poll['continues']}, but followed {before[job]}"
        if job in after and poll["asked"] > chain.shown_at[after[job]]:
            if poll["state"] != "failed":
                yield f"job {job} was {poll['state']} beside its continuation"
    for job in {record[1]["job"]["id"] for record in chain.workers} - {*chain.ids}:
        yield f"a worker ran for job {job}, which status never showed"


def only_a_lost_shard_is_given_up(chain: Chain) -> Violations:
    for job, successor in pairwise(chain.ids):
        losses = [loss for loss in chain.all("loss") if loss["job"] == job]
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


def the_chain_publishes_one_version(chain: Chain) -> Violations:
    ends = chain.all("published")
    if not ends or chain.jobs[chain.ids[-1]].dump is None:
        yield "nothing was published"
    for end in ends:
        if end["versions"] != [chain.ids[0]]:
            yield f"the versions are of {end['versions']}, not only of the first job"
        if end["continuations"] != [list(pair) for pair in pairwise(chain.ids)]:
            yield f"the report lists {end['continuations']}, but status showed {chain.ids}"
        if end["rows"] != chain.jobs[chain.ids[-1]].job.rows:
            yield f"the report counts {end['rows']} rows"
    for poll in chain.all("status"):
        if poll["state"] == "succeeded" and poll["job"] != chain.ids[-1]:
            yield f"job {poll['job']} succeeded, and was continued too"


CHECKS = [
    each_job_keeps_the_five_promises,
    reads_show_their_own_jobs_updates_once,
    zombies_are_not_acknowledged,
    a_continuation_starts_from_the_beginning,
    the_jobs_form_one_line,
    only_a_lost_shard_is_given_up,
    training_goes_on_after_the_wait,
    the_chain_publishes_one_version,
]


def broken(chain: Chain) -> dict[str, list[str]]:
    """By the name of each check that failed."""
    found = {check.__name__: list(check(chain)) for check in CHECKS}
    return {name: messages[:3] for name, messages in found.items() if messages}


def describe(chain: Chain) -> str:
    lines = [f"Job {job}\n{verdict(history)[1]}\n" for job, history in chain.jobs.items()]
    lines.append(f"steps that zombies sent after a swap: {len(list(late_sends(chain)))}")
    lines += [f"{loss['how']}: trained again after {took:.1f} s" for loss, took in outages(chain)]
    return "\n".join(lines)
