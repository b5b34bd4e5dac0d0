#!/usr/bin/python3
"""Trains nights with a built-in trainer under the faults of drive.py, as a scheduler would.

Nights are interrupted, repeated, suspended, refused, promoted, rolled back and replayed. After
each, the model must hold every row of its nights once. A reader follows the folder all the while.
"""

import argparse
import json
import shutil
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random
from signal import SIGINT, SIGKILL

import numpy as np

from rig import PATIENCE, Cluster, Shape, add_folder_option, add_guarded_option, laboratory  # isort: skip
from checker import evidence
from checks import violations
from drive import SATURATED, strike
from faults import FAULTS, LOSE_DATA, paused
from harness import BUILD, NIGHTJAR, Job, Lab, flags, free_ports, wait_until
from history import by_job
from network import HUB, isolate
from poller import ENDED
from storage_servers import start_nginx
from tracers import HELD_OUT_NIGHT, ThinnedTracers, Tracers

sys.path.insert(0, str(BUILD / "python"))
import nightjar  # noqa: E402

NIGHTS = 4
WORKERS = 8
HELD_OUT_ROWS = 50_000
REFUSED, CANCELLED = 3, 130
STEP_ROWS = [None, 20_000, 100_000]  # By default there are ten turns, and fewer for larger steps.
LONGEST_HOLD = 5
SAMPLED_ROWS = 2000
URGENT = Tracers(200_000, "count", nights=1)


class Reader(threading.Thread):
    """Serves the folder. It notes each model that it meets by the sampled weights of all nights."""

    def __init__(self, folder: Path, tracers: Tracers) -> None:
        super().__init__(daemon=True)
        rows = slice(None, None, max(1, tracers.rows // SAMPLED_ROWS))
        self.keys = np.concatenate(
            [tracers.keys(night)[0, rows] for night in range(tracers.nights)]
        )
        self.folder, self.stop = folder, threading.Event()
        self.seen: list[bytes] = []
        self.errors: list[str] = []

    def sample(self, model: nightjar.Model) -> bytes:
        return model.lookup(0, self.keys).tobytes()

    def run(self) -> None:
        model = None
        while not self.stop.wait(0.05):
            try:
                if model is None and (self.folder / "report.json").exists():
                    model = nightjar.load(self.folder)
                if model is not None:
                    model.refresh()
                    if [sample := self.sample(model)] != self.seen[-1:]:
                        self.seen.append(sample)
            except nightjar.Error as error:
                self.errors.append(str(error))


class Week(Cluster):
    def __init__(self, lab: Lab, options: argparse.Namespace) -> None:
        self.seed = options.seed
        nights = 1 if options.one_night else NIGHTS
        self.tracers = Tracers(options.rows // nights, options.model, nights)
        if options.thinned:
            self.tracers = ThinnedTracers()
        self.names, self.rounds = options.faults, options.rounds
        self.storage = lab.folder / "storage"
        for night in range(self.tracers.nights):
            self.tracers.write(night, self.storage / str(night), options.parquet and night != 2)
        replace(self.tracers, rows=HELD_OUT_ROWS).write(HELD_OUT_NIGHT, self.storage / "held-out")
        URGENT.write(0, self.storage / "urgent")
        self.urgent: Job | None = None
        self.replays_from: int | None = None
        shape = Shape(etcd_members=3, own_disks=True, bad_disks=True, **SATURATED)
        shape.guarded = options.guarded
        shape.disk_bytes *= 3 if options.thinned else 2
        super().__init__(lab, shape, recorder=[])
        self.place, self.web_server = str(self.storage), None
        if options.web:
            (port,) = free_ports(1)
            start_nginx(lab, self.storage, extra=f"listen {HUB}:{port};")
            self.place = f"http://{HUB}:{port}"
            self.web_server = int((lab.folder / "nginx/pid").read_text())
        self.out = f"{self.place}/model"
        self.jobs = self.urgent_jobs = 0
        self.reader = Reader(self.storage / "model", self.tracers)
        self.published: list[bytes] = []  # What the reader may have met, in order.

    def submit(self) -> None:
        if self.replays_from is None:
            self.job = self.lab.train(**self.options)
        else:
            where = flags(**self.etcd.options, agents=len(self.machines))
            process = self.lab.start(NIGHTJAR, "replay", self.out, self.replays_from, *where)
            self.job = Job(self.lab, process, self.options)
        self.interrupted = False

    def submit_urgent(self) -> None:
        options = URGENT.options() | {"data": f"{self.place}/urgent/", "priority": 1, "servers": 3}
        options |= self.etcd.options | {"workers": WORKERS, "out": f"urgent-{self.urgent_jobs}"}
        self.urgent = self.lab.train(**options)

    def finish_urgent(self) -> None:
        """The night is suspended meanwhile, so this is no calm time for it."""
        while self.urgent.process.wait() == CANCELLED:
            self.submit_urgent()
        self.urgent.finish()
        found = list(URGENT.violations(nightjar.load(self.urgent.out), [0]))
        assert not found, f"the urgent job's counts are wrong: {found}"
        self.say("the urgent job counted each row once")
        self.urgent = None

    def train(self, night: int, code: int = 0, meanwhile=None, **more: object) -> dict:
        """Strikes until the night ends with this exit code. Returns the newest version's report."""
        self.jobs += 1
        self.draw = Random(f"{self.seed} {self.jobs}")  # However many rounds the last job had.
        self.options = self.tracers.options() | more
        held_out = f"{self.place}/held-out/" if self.tracers.model == "lr" else None
        self.options |= {"data": f"{self.place}/{night}/", "eval": held_out}
        self.options |= {"out": self.out, "init": self.out} | self.etcd.options
        self.options |= {"agents": len(self.machines), "workers": WORKERS}
        self.options |= {"servers": self.draw.choice([3, 4, 4]), "snapshot_bytes": 8 << 20}
        self.options |= {"step_rows": self.draw.choice(STEP_ROWS)}
        self.submit()
        self.start_recording(self.lab.folder / f"records-{self.jobs}", resumes=True)
        self.say("{data}: {servers} servers, steps of {step_rows}".format(**self.options))
        try:
            self.wait(lambda status: True)
            names = self.names
            if meanwhile:  # It changes the folder, so a repeated command would be another job.
                meanwhile()
                names = [name for name in names if name not in REPEAT_THE_COMMAND] or ["kill-task"]
            for index in range(self.rounds):
                self.play_round(names, code, while_starting=index < 2)
            with self.calm():
                self.wait(lambda status: False, code)
        finally:
            broken = False
            for history in by_job(self.end_recording(), WORKERS):
                broken |= bool(found := violations(history))
                stall = evidence(history)["longest stall without faults"]
                print(f"{len(history.polls)} answers; longest stall {stall} s; {found}", flush=True)
        assert not broken, "a promise was broken"
        assert self.job.process.wait() == code, self.job.process.output
        report = self.versions()[0]
        counts = report["rows_trained"], report["rows_skipped"]
        assert counts == (self.tracers.rows, 0), counts
        assert not held_out or int(report["eval"]["rows"]) == HELD_OUT_ROWS
        return report

    def wait(self, holds, code: int | None = None) -> bool:
        """Until it holds of a new status, or else the command has ended."""
        since = time.time()
        while time.time() < since + PATIENCE:
            status = self.poller.latest
            if not self.job.process.running():
                if not self.interrupted or self.job.process.wait() == code:
                    return False
                self.submit()
            elif status and status["asked"] > since and holds(status):
                return True
            time.sleep(0.02)
        raise AssertionError(f"it stands still: {status and status['explanation']}")

    def play_round(self, choice: list[str], code: int, while_starting: bool) -> None:
        names = [self.draw.choice(choice)]
        others = [name for name in choice if name not in LOSE_DATA] or ["kill-task"]
        names += self.draw.choices(others, k=self.draw.randrange(3))
        seed, pause = self.draw.random(), self.draw.uniform(0, 0.2)
        before = (self.poller.latest or {}).get("rows_trained", 0)

        def ready(status: dict) -> bool:
            # The promises cover the loss of one disk at a time.
            whole = names[0] not in LOSE_DATA or not status["degraded_shards"]
            if status["state"] == "starting":
                return while_starting and names[0] not in LOSE_DATA
            moved = status["rows_trained"] > before or status["state"] != "running"
            return whole and moved and status["state"] not in ENDED

        with self.calm():
            if not self.wait(ready, code):
                return
        time.sleep(pause)
        self.say(f"{self.poller.latest['state']}, {self.poller.latest['progress']:.0%}")
        strike(self, names, LONGEST_HOLD, Random(seed), FAULTS | WEEK_FAULTS)
        if self.urgent:
            self.finish_urgent()

    def replay(self, version: int, last_night: int) -> None:
        before, self.replays_from = self.current(), version
        report = self.train(last_night)
        self.replays_from = None
        assert before < report["version"] == self.current()

    def versions(self) -> list[dict]:
        return json.loads(self.lab.run("versions", self.out, "--json").stdout)

    def current(self) -> int | None:
        return next((v["version"] for v in self.versions() if v["state"] == "current"), None)

    def switch(self, command: str, version: int) -> None:
        """Kills a rollback or a promotion ever later, until it has taken effect."""
        before, delay, draw = self.current(), 0.002, Random(self.seed + version)
        while (now := self.current()) != version:
            assert now == before, f"{command} left version {now}"
            process = self.lab.start(NIGHTJAR, command, self.out, version)
            time.sleep(delay := delay * draw.uniform(1, 1.3))
            assert process.running() or process.wait() == 0, process.output
            process.kill()
        print(f"{command} to version {version} took effect within {delay:.3f} s", flush=True)

    def roll_back_in_mid_job(self, version: int) -> None:
        """The job waits, or it could publish before any rollback has outlived its kill."""
        pids = [pid for machine in self.machines for pid in machine.processes()]
        with contextmanager(paused)(self, "every machine", *pids):
            self.switch("rollback", version)

    def expect(self, *nights: int) -> None:
        model = nightjar.load(self.out)
        found = list(self.tracers.violations(model, list(nights)))
        assert not found, f"the model does not hold nights {nights} once: {found}"
        self.published.append(self.reader.sample(model))
        parts = len(json.loads((self.storage / "model/report.json").read_text())["model"]["parts"])
        print(f"version {model.version}, in {parts} parts, holds nights {nights} once", flush=True)

    def repeat(self) -> None:
        """The last command again must change nothing."""
        before = self.versions()
        self.submit()
        assert self.job.process.wait() == 0, self.job.process.output
        assert self.versions() == before

    def repeat_from_a_copy(self, night: int) -> None:
        """Only the tallies show this repeat. If faults had changed one, it would be an overlap."""
        shutil.copytree(self.storage / str(night), self.storage / f"copy-{night}")
        self.options["data"] = f"{self.place}/copy-{night}/"
        self.repeat()

    @contextmanager
    def served(self) -> Iterator[None]:
        self.reader.start()
        try:
            yield
            wait_until(lambda: self.reader.seen[-1:] == self.published[-1:], "the last model", 30)
        finally:
            self.reader.stop.set()
            self.reader.join()
        assert not self.reader.errors, self.reader.errors[:3]
        published = iter(self.published)
        assert all(sample in published for sample in self.reader.seen), "it met a stray model"
        print(f"the reader met {len(self.reader.seen)} models, each whole and in order")


def end_command(number: int, week: Week, draw: Random):
    week.interrupted |= week.job.process.running()
    week.job.process.signal(number)
    yield "train"


def cancel(week: Week, draw: Random):
    week.interrupted = True
    yield week.lab.run("cancel", *flags(**week.etcd.options), check=False).stderr.strip()


def suspend(week: Week, draw: Random):
    if not week.urgent:
        week.urgent_jobs += 1
        week.submit_urgent()
    yield "by a job of a higher priority"


def pause_storage(week: Week, draw: Random):
    yield from paused(week, "the web server, if any", week.web_server)


WEEK_FAULTS = {
    "kill-command": partial(end_command, SIGKILL),
    "interrupt-command": partial(end_command, SIGINT),
    "cancel": cancel,
    "suspend": suspend,
    "pause-storage": pause_storage,
}
REPEAT_THE_COMMAND = {*WEEK_FAULTS, "kill-everything", "power-loss-everywhere"}
REPEAT_THE_COMMAND -= {"pause-storage", "suspend"}


def live_through(week: Week) -> None:
    first = week.train(0)["version"]
    week.expect(0)
    if week.tracers.nights == 1:
        return
    second = week.train(1)["version"]
    week.expect(0, 1)
    week.repeat()
    week.repeat_from_a_copy(1)

    week.switch("rollback", first)
    week.expect(0)
    week.switch("rollback", second)
    week.expect(0, 1)
    if week.tracers.model == "count":  # The gate has no checks of its own for counts.
        week.train(2)
    else:
        refused = week.train(2, REFUSED, max_loss=0.1)["version"]
        assert week.current() == second
        week.switch("promote", refused)
    week.expect(0, 1, 2)

    # Publishing this night would undo the rollback.
    report = week.train(3, REFUSED, meanwhile=lambda: week.roll_back_in_mid_job(second))
    assert [refusal["check"] for refusal in report["refusals"]] == ["parent"]
    week.expect(0, 1)
    candidate = week.train(3, no_publish=True)["version"]
    assert week.current() == second
    week.switch("promote", candidate)
    week.expect(0, 1, 3)
    week.train(2)
    week.expect(0, 1, 2, 3)
    week.repeat()
    week.repeat_from_a_copy(3)
    week.replay(second, last_night=2)
    week.expect(0, 1, 2, 3)
    week.repeat()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    names = [*FAULTS, *WEEK_FAULTS]
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--faults", nargs="+", choices=names, default=names)
    parser.add_argument("--rounds", type=int, default=12, help="the most for one job (12)")
    parser.add_argument("--rows", type=int, default=8_000_000, help="in all (8,000,000)")
    parser.add_argument(
        "--one-night", action="store_true", help="so more large steps are in flight"
    )
    parser.add_argument("--model", choices=["lr", "count"], default="lr")
    parser.add_argument("--web", action="store_true", help="keep input and models on nginx")
    parser.add_argument("--parquet", action="store_true", help="for all nights but one")
    parser.add_argument("--thinned", action="store_true", help="one night, with few clicks")
    add_guarded_option(parser)
    add_folder_option(parser)
    options = parser.parse_args()
    isolate()
    print(f"Seed {options.seed}", flush=True)
    with laboratory(options.folder) as lab:
        week = Week(lab, options)
        try:
            with week.served():
                live_through(week)
        finally:
            week.remove_disks()


if __name__ == "__main__":
    main()
