"""What happened in one job, as far as its records and its exported model tell."""

import io
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import groupby, pairwise, product
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from record import Event, read_events
from workload import AUTHORS, BULK, FIRST_WITNESS, clock_at, period, salt_of

Dump = dict[int, np.ndarray]  # For each matrix, lines of a key and its values.


def value_type(matrix: int) -> type:
    return np.float64 if matrix == BULK else np.int64


@dataclass
class Attempt:
    """One worker process."""

    events: list[Event]

    def __post_init__(self) -> None:
        self.pid = self.events[0]["pid"]
        self.join = self.events[1]
        self.task, self.number = self.join["task"], self.join["attempt"]
        # The steps that others had taken when the task joined the job.
        self.missed = self.join["clocks"][FIRST_WITNESS] - self.join["step"]
        self.sends = {send["step"]: send for send in self.all("send")}
        # Joining tells an attempt that every shard holds the steps before its first.
        self.saved = max([self.join["step"], *(saved["steps"] for saved in self.all("saved"))])

    def all(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["is"] == kind]

    def __str__(self) -> str:
        return f"task {self.task} attempt {self.number}"


@dataclass
class History:
    records: list[list[Event]]
    dump: Dump | None = None  # None if the job exported nothing.
    calm: list[tuple[float, float]] = field(default_factory=list)  # Times without a fault.
    skew: float = 0.2  # Seconds by which the machines' clocks may differ.
    workers: int | None = None  # For a built-in trainer, whose workers keep no record.
    elastic: bool = False  # Likewise: whether tasks may join.
    first_tasks: int = 0  # So many must advance from the start, even if others may join.
    inherited: list[Attempt] = field(default_factory=list)  # Those that made its save point.

    def __post_init__(self) -> None:
        events = [event for record in self.records for event in record]
        self.polls = sorted((e for e in events if e["is"] == "status"), key=lambda e: e["asked"])
        self.calm = self.calm + [(e["since"], e["t"]) for e in events if e["is"] == "calm"]
        self.end = max(event["t"] for event in events)
        workers = [record for record in self.records if record[1:] and record[1]["is"] == "join"]
        self.attempts = sorted(map(Attempt, workers), key=lambda a: (a.task, a.number))
        if not self.attempts and not self.workers:
            raise ValueError("there is no worker's record")
        job = self.attempts[0].join["job"] if self.attempts else {"workers": self.workers}
        absent = {"gradients": False, "sparse": False, "servers": 0, "staleness": 0, "id": ""}
        self.job = SimpleNamespace(**absent | {"elastic": not self.attempts and self.elastic} | job)
        self.attempts_of: dict[int, list[Attempt]] = defaultdict(list)
        for attempt in self.attempts:
            self.attempts_of[attempt.task].append(attempt)

    def missed(self, task: int) -> int | None:
        """None if the task may have joined late, and left no record."""
        attempts = self.attempts_of[task]
        return attempts[0].missed if attempts else None if self.job.elastic else 0

    def first_clock(self, task: int, matrix: int) -> int:
        return clock_at(matrix, self.missed(task) or 0)

    def ticks(self, task: int, matrix: int, steps: int) -> int:
        """How often the task's first steps ticked the matrix."""
        return clock_at(matrix, (self.missed(task) or 0) + steps) - self.first_clock(task, matrix)

    def lineage(self, task: int) -> list[Attempt]:
        """The attempts whose steps the job may hold, oldest first."""
        return [old for old in self.inherited if old.task == task] + self.attempts_of[task]

    def salts(self, task: int, shard: int, matrix: int) -> np.ndarray | int:
        """For each of the model's ticks, the salt of the job that sent it."""
        own = salt_of(self.job.id)
        if not self.inherited:
            return own
        salts = {old.number: salt_of(old.join["job"]["id"]) for old in self.lineage(task)}
        authors = self.authors(task, shard)[:: period(matrix)].tolist()
        return np.array([salts.get(author, own) for author in authors], np.int64)

    def table(self, matrix: int, size: int, width: int) -> np.ndarray:
        """The exported matrix, with the zeros that a dump leaves out."""
        table = np.zeros((size, width), value_type(matrix))
        if (lines := self.dump.get(matrix)) is not None:
            table[lines[:, 0].astype(np.int64)] = lines[:, 1:]
        return table

    @cached_property
    def shares(self) -> np.ndarray:
        """[task, shard, attempt - 1] is (steps applied, the sum of their numbers)."""
        cells = self.job.workers * self.job.servers
        attempts = 1 + int(self.dump[AUTHORS][:, 0].max()) // cells
        table = self.table(AUTHORS, attempts * cells, 2)
        return table.reshape(attempts, self.job.workers, self.job.servers, 2).transpose(1, 2, 0, 3)

    def steps(self, task: int, shard: int) -> int:
        return int(self.shares[task, shard, :, 0].sum())

    def authors(self, task: int, shard: int) -> np.ndarray:
        """For each step, the attempt whose version the model holds."""
        counts = self.shares[task, shard, :, 0]
        return np.repeat(np.arange(1, len(counts) + 1), counts)


def by_job(records: list[list[Event]], workers: int, elastic: bool = False) -> Iterator[History]:
    """For a built-in trainer. A job answers for the calm times until the next one shows."""
    events = [event for record in records for event in record]
    polls = [event for event in events if event["is"] == "status"]
    calm = [(event["since"], event["t"]) for event in events if event["is"] == "calm"]
    turns = [next(run) for _, run in groupby(polls, lambda poll: poll["job"])]
    edges = [-math.inf, *(poll["t"] for poll in turns[1:]), math.inf]
    for job in dict.fromkeys(poll["job"] for poll in turns):
        spans = [s for s, turn in zip(pairwise(edges), turns, strict=True) if turn["job"] == job]
        shared = [(max(a, c), min(b, d)) for (a, b), (c, d) in product(spans, calm)]
        own = [poll for poll in polls if poll["job"] == job]
        last = [{"is": "end", "t": max(event["t"] for event in events)}]
        own_calm = [(a, b) for a, b in shared if a < b]
        yield History([own, last], calm=own_calm, workers=workers, elastic=elastic, first_tasks=1)


def parse_dump(text: str) -> Dump:
    """A dump is sorted by matrix, and may have tens of millions of lines."""
    dump, start = {}, 0
    while start < len(text):
        matrix = int(text[start : text.index("\t", start)])
        last_line = max(start, text.rfind(f"\n{matrix}\t") + 1)
        end = text.index("\n", last_line) + 1
        lines = np.loadtxt(io.BytesIO(text[start:end].encode()), value_type(matrix), ndmin=2)
        assert (lines[:, 0] == matrix).all(), "the dump is out of order"
        assert len(np.unique(lines[:, 1])) == len(lines), "the dump has a key twice"
        dump[matrix], start = lines[:, 1:], end
    return dump


def read_records(*folders: Path) -> list[list[Event]]:
    paths = {path.name: path for folder in folders for path in folder.rglob("*.record.gz")}
    return [read_events(path) for _, path in sorted(paths.items())]
