"""The jobs that sharing.py runs side by side. Each has its own input, record and exact check."""

import re
import threading
from abc import ABC, abstractmethod
from random import Random

from rig import Cluster  # isort: skip
import deep_model
import workload
from audit import CountedInput
from checker import verdict
from deep import CSV, LANE_STEP_ROWS, NETWORK, tracer_options
from harness import NIGHTJAR, Status, flags
from history import Dump, History, parse_dump, read_records
from lane_logs import LaneTracers
from poller import Poller

SERVERS = 3
MOST_TASKS = 96  # Over a job's whole life.


class Tenant(ABC):
    WORKERS = ["1..16", "2..16", "1..8"]

    def __init__(self, rig: Cluster, name: str, steps: int, draw: Random, **options) -> None:
        self.rig, self.name = rig, name
        self.folder = rig.lab.folder / name
        self.folder.mkdir()
        self.options = {"servers": SERVERS, "staleness": draw.choice([0, 1, 3]), "owner": name}
        self.options |= {"out": self.folder / "model", "report_interval_ms": 200}
        self.options |= self.prepare(steps, draw) | rig.etcd.options | options
        self.id = ""
        self.poller: Poller | None = None
        self.calm: list[tuple[float, float]] = []
        self.cancelled = False
        self.submit()

    @abstractmethod
    def prepare(self, steps: int, draw: Random) -> dict:
        """Writes input for so many steps of all tasks together, and returns options."""

    @abstractmethod
    def check_model(self, report: Status) -> Dump | None:
        """Returns the model, if the workers' records are to be checked against it."""

    def submit(self) -> None:
        self.job = self.rig.lab.train(**self.options)

    def watch(self) -> None:
        """Starts to record the job's status, once its command has named it."""
        named = re.findall(r"(?:Starting|Resuming) job (\w+)", self.job.process.output)
        if self.id or not named:
            assert set(named) <= {self.id}, f"{self.name} has started over: {named}"
            return
        self.id = named[-1]
        where = flags(**self.rig.etcd.options, secret_file=self.rig.lab.env["NIGHTJAR_SECRET_FILE"])
        command = [NIGHTJAR, "status", self.id, *where]
        self.poller = Poller(command, self.folder / "records", interval=0.2, resumes=True)
        self._polling = threading.Thread(target=self.poller.run, daemon=True)
        self._polling.start()

    def check(self) -> str:
        """Waits for the job's end, and returns the checker's report."""
        report = self.job.finish()
        self.watch()
        self.poller.stop.set()
        self._polling.join()
        dump = self.check_model(report)
        records = read_records(self.folder / "records")
        kept, text = verdict(History(records, dump, self.calm, workers=MOST_TASKS, elastic=True))
        assert kept, text
        return text if dump else f"exact, at staleness {self.options['staleness']}"


class Counting(Tenant):
    STEP_ROWS = 4

    def prepare(self, steps: int, draw: Random) -> dict:
        rows, seed = steps * self.STEP_ROWS, draw.getrandbits(32)
        self.log = CountedInput(self.folder / "input", rows, seed, files=200)
        return self.log.options(step_rows=self.STEP_ROWS)

    def check_model(self, report: Status) -> None:
        self.log.check(self.job)


class Recording(Tenant):
    STEP_ROWS = 4

    def prepare(self, steps: int, draw: Random) -> dict:
        rows = steps * self.STEP_ROWS
        workload.write_input(self.folder / "input", rows, MOST_TASKS)
        text = workload.job_file(rows, MOST_TASKS, SERVERS, 6, self.STEP_ROWS)
        (self.folder / "job.toml").write_text(text)
        return {"data": self.folder / "input", "param": f"records={self.name}/records"}

    def submit(self) -> None:
        self.job = self.rig.lab.train(self.folder / "job.toml", command="run", **self.options)

    def check_model(self, report: Status) -> Dump:
        dump = parse_dump(self.rig.lab.run("dump", self.job.out).stdout)
        assert dump, "the model is empty"
        return dump


class InLanes(Tenant):
    EPOCHS = 2

    def prepare(self, steps: int, draw: Random) -> dict:
        # Such a step takes two round trips, one of them for its turn.
        rows = steps // 2 * LANE_STEP_ROWS // self.EPOCHS
        self.log = LaneTracers(rows, self.EPOCHS, draw.getrandbits(32))
        self.log.write(data := self.folder / "input")
        options = {"step_rows": LANE_STEP_ROWS, "span_steps": draw.choice([6, 32])}
        options["staleness"] = draw.choice([1, 3, 16])
        return NETWORK | CSV | tracer_options(data, self.EPOCHS, threads=1) | options

    def check_model(self, report: Status) -> None:
        found = list(self.log.wrong_results(report, deep_model.read_model(self.job.out)))
        assert not found, found


class WithStandingTurns(InLanes):
    WORKERS = ["1..6"]
    STEPS = 8000  # So many that the limit on rows in flight has room for three of each task.

    def prepare(self, steps: int, draw: Random) -> dict:
        return super().prepare(2 * self.STEPS, draw) | {"staleness": draw.choice([3, 16])}

    def check_model(self, report: Status) -> None:
        assert not report["time_spent"]["workers"].get("awaiting_turn"), "it asked for turns"
        super().check_model(report)


TENANTS = {"recorder": Recording, "count": Counting, "deep": InLanes, "standing": WithStandingTurns}
