#!/usr/bin/python3
"""Serves a series of `deep` while its versions come and go, and checks what clients got.

One service follows the model's folder, and another a copy of it. served_checks.py has the promises.
A job of one worker with steps of one row always computes the same. So each such job has a calm
twin, which starts from a whole model and writes one, and must have the same bits.
"""

import argparse
import json
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from datetime import date
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGSTOP

import numpy as np

from rig import Shape, add_folder_option, laboratory  # isort: skip
import deep_model
from deep import (
    CSV,
    DEEP_FAULTS,
    IN_TURN,
    MACHINES,
    NETWORK,
    ROWS_FOR_A_ROUND,
    SPARE_THE_WORKER,
    DeepJobs,
)
from faults import NEED_MOUNTS
from harness import Job, Lab, wait_until
from history import read_records
from record import Record
from served_checks import broken_promises
from served_traffic import (
    CROWD,
    EXPIRE_AFTER,
    MIN_COUNT,
    REQUESTS,
    IdCount,
    Traffic,
    digest,
    write_hour,
    write_requests,
)
from storage_servers import call_s3, start_nginx, start_s3

SERIES = NETWORK | CSV | {"min_count": MIN_COUNT, "expire_after": EXPIRE_AFTER}
CALM_ROWS, STRUCK_ROWS = 150, 2 * ROWS_FOR_A_ROUND
REFUSED = 3  # The exit status.
EXACT_FAULTS = [name for name in SPARE_THE_WORKER if name not in NEED_MOUNTS]
EXACT_FAULTS += ["kill-command", "pause-command"]
# A redone step may read its own first half, so these jobs have no twin.
WORKER_FAULTS = ["kill-task", "pause-task", "halve-step", "kill-everything", "kill-agent"]


def files_of(report: dict, endings: tuple[str, ...] = (".weights", ".state")) -> list[str]:
    layers = [report["model"], *report["model"].get("bases", [])]
    return [part["name"] + end for layer in layers for part in layer["parts"] for end in endings]


def bits_of(model: deep_model.Model) -> str:
    rows = sorted((*name, key, row.tobytes()) for name in model for key, row in model[name].items())
    return digest(repr(rows).encode())


@dataclass
class Hour:
    """A job that is yet to run, and what its version should hold."""

    options: dict
    ids: IdCount
    twin: Path | None


class Series(DeepJobs):
    def __init__(self, lab: Lab, storage: str, copiers: list[str], draw: Random) -> None:
        self.folder = lab.folder / "www/model"  # It stays empty on S3.
        self.folder.mkdir(parents=True)
        homes = {"web": lambda: start_nginx(lab, self.folder.parent), "s3": lambda: start_s3(lab)}
        self.url = f"{homes[storage]()}/model" if storage in homes else str(self.folder)
        super().__init__(lab, Shape(machines=MACHINES, bad_disks=True), [], 1, 1)
        self.draw, self.copiers, self.copy = draw, copiers, lab.folder / "copy"
        self.date, self.hours, self.current = date(2026, 3, 1).toordinal(), 0, 0
        self.made = {0: Hour({}, IdCount(), None)}  # By version.
        self.listed: dict[int, str] = {}  # Each kept version's state.
        self.bodies = write_requests(lab.folder / "requests.csv")
        self.events = Record(lab.folder / "served", "series")
        self.traffic: dict[str, Traffic] = {}

    def read(self, name: str) -> bytes:
        """Nothing if the file is missing."""
        if self.url.startswith("s3:"):
            return call_s3(self.lab, "GET", f"{self.url}/{name}").stdout
        return (self.folder / name).read_bytes() if (self.folder / name).exists() else b""

    def report_of(self, version: int) -> dict:
        return json.loads(self.read(f"versions/{version}.json"))

    def predict(self, model: object) -> list[str]:
        printed = self.lab.run("predict", model, "--data", "requests.csv").stdout
        return [digest(part.tobytes()) for part in np.split(np.float32(printed.split()), REQUESTS)]

    def lacks_crowd(self) -> bool:
        return len(self.made[self.current].ids.after(self.date, np.empty(0)).last_used) < CROWD.size

    def prepare(self, rows: int = CALM_ROWS, has_twin: bool = True, **options) -> Hour:
        self.hours += 1
        parent = self.made[self.current]
        file = self.lab.folder / f"{date.fromordinal(self.date)}/hour{self.hours}.csv"
        with_crowd = self.current > 0 and self.lacks_crowd()
        keys = write_hour(file, rows, self.draw.getrandbits(32), with_crowd)
        options = SERIES | {"data": file} | options
        twin = None
        if not with_crowd:
            options = IN_TURN | options
            if has_twin and self.current:
                twin = self.lab.folder / f"twin{self.hours}"
                init = parent.twin or f"{self.url}/versions/{self.current}.json"
                self.lab.train(**options, init=init, out=twin).finish()
        options |= {"init": self.url, "out": self.url, "keep": self.draw.choice([1, 2, 4])}
        return Hour(options, parent.ids.after(self.date, keys), twin)

    def list_versions(self) -> dict[int, str]:
        listed = json.loads(self.lab.run("versions", self.url, "--json").stdout)
        return {entry["version"]: entry["state"] for entry in listed}

    def note_version(self, number: int, hour: Hour) -> None:
        self.made[number], report = hour, self.report_of(number)
        model = deep_model.read_version(report["model"], self.read)
        ids = sorted(model[deep_model.WEIGHTS, deep_model.EMBEDDINGS])
        whole = hour.twin and {
            "bits": bits_of(deep_model.read_model(hour.twin)),
            "scores": self.predict(hour.twin),
        }
        self.events.add(
            "version",
            version=number,
            bases=report.get("builds_on", []),
            files=digest(*map(self.read, files_of(report))),
            bits=bits_of(model),
            scores=self.predict(f"{self.url}/versions/{number}.json"),
            whole=whole,
            ids=[report["ids"], digest(repr(ids).encode())],
            counted=[len(hour.ids.last_used), digest(repr(sorted(hour.ids.last_used)).encode())],
        )
        print(f"  version {number}: {len(ids)} ids, on {report.get('builds_on')}", flush=True)

    def note_folder(self, since: float, is_clean: bool = False, copies: bool = True) -> None:
        """After a command that began at `since`."""
        self.listed = self.list_versions()
        needed = {number: files_of(self.report_of(number)) for number in self.listed}
        held = {name: self.read(name) for name in set().union(*needed.values())}
        files = {number: digest(*map(held.get, names)) for number, names in needed.items()}
        parts = {f"parts/{file.name}" for file in self.folder.glob("parts/[!.]*")}
        self.events.add("kept", files=files, strays=sorted(parts - held.keys()) if is_clean else [])
        (current,) = self.versions("current")
        if current != self.current:
            self.current = current
            self.follow("folder", self.url, since)
            if copies:
                self.update_copy()

    def versions(self, *states: str) -> list[int]:
        return [number for number, state in self.listed.items() if state in states]

    def follow(self, service: str, url: str, since: float) -> None:
        if service not in self.traffic:
            records = self.lab.folder / "served"
            self.traffic[service] = Traffic(self.lab, service, url, self.bodies, records)
        self.traffic[service].wait_for(self.current)
        self.events.add("change", service=service, version=self.current, since=since)

    def copy_as_the_manual_says(self, damages: bool = False) -> None:
        (self.copy / "parts").mkdir(parents=True, exist_ok=True)
        names = files_of(self.report_of(self.current), (".weights",))
        for name in *names, "report.json":
            data, file = bytearray(self.read(name)), self.copy / name
            if damages and name == names[0]:
                data[self.draw.randrange(len(data))] ^= 1
            if not file.exists() or file.read_bytes() != data:
                file.write_bytes(data)

    def update_copy(self) -> None:
        since = time.time()
        if copier := self.draw.choice([None, *self.copiers]):
            subprocess.run([*copier.split(), f"{self.folder}/.", self.copy], check=True)
        else:
            self.copy_as_the_manual_says()
        self.follow("copy", str(self.copy), since)

    def end(self, job: Job, hour: Hour, since: float, status: int = 0, copies: bool = True) -> int:
        assert job.process.wait() == status, job.process.output
        (number,) = self.list_versions().keys() - self.made.keys()
        self.note_version(number, hour)
        self.note_folder(since, status == 0 and "no_publish" not in hour.options, copies)
        return number

    def command(self, verb: str, version: int) -> None:
        since = time.time()
        self.lab.run(verb, self.url, version)
        self.note_folder(since)
        assert self.current == version

    def hour(self, status: int = 0, copies: bool = True, **options) -> int:
        hour = self.prepare(servers=self.draw.choice([2, 3, 4]))
        hour.options |= options
        since = time.time()
        return self.end(self.lab.train(**hour.options), hour, since, status, copies)

    def day(self) -> None:
        """The next job expires ids, and lets counts fade."""
        self.date += 1

    def prepare_delta(self, rows: int = STRUCK_ROWS, **options) -> Hour:
        if self.lacks_crowd():
            self.hour()
        return self.prepare(rows, **options)

    def strike_job(self, names: list[str], rows: int, **options) -> None:
        hour, since = self.prepare_delta(rows, **options), time.time()
        with self.struck([[name] for name in names], self.draw, rows, **hour.options):
            pass
        self.end(self.job, hour, since)

    def faults(self) -> None:
        self.strike_job(self.draw.sample(EXACT_FAULTS, 2), STRUCK_ROWS)

    def lost_worker(self) -> None:
        """Of three, in two lanes."""
        names = [self.draw.choice(WORKER_FAULTS), self.draw.choice(EXACT_FAULTS)]
        self.strike_job(names, 3 * STRUCK_ROWS, has_twin=False, workers=3, span_steps=4)

    def struck_export(self) -> None:
        """Strikes once the last row is trained, at some moment of the export or the publication."""
        hour, since = self.prepare_delta(), time.time()
        name = self.draw.choice(["kill-server", "kill-master", "empty-disk"])
        with self.struck([[]], self.draw, STRUCK_ROWS, **hour.options):
            self.pace(0)
            while self.job.process.running() and self.poller.latest["state"] == "running":
                if any(self.folder.glob(f"parts/*{self.poller.latest['job']}*.weights*")):
                    break
                time.sleep(0.001)
            time.sleep(self.draw.choice([0, 0.02, 0.1]) * self.draw.random())
            with suppress(IndexError):  # An ended job lists no servers.
                for what in DEEP_FAULTS[name](self, self.draw):
                    self.say(f"{name} in the export: {what}")
        self.end(self.job, hour, since)

    def rollback(self) -> None:
        if not self.versions("earlier", "rolled-back"):
            self.hour()
        self.command("rollback", self.draw.choice(self.versions("earlier", "rolled-back")))

    def outlive_parent(self, withheld: int) -> None:
        """Only that version still needs its bases when it is promoted."""
        self.hour(keep=1, no_delta=True)
        self.hour(keep=1)
        self.command("promote", withheld)

    def refusal(self) -> None:
        write_hour(self.lab.folder / "held-out.csv", CALM_ROWS, 0, with_crowd=False)
        self.outlive_parent(self.hour(REFUSED, eval="held-out.csv", max_loss=0.001, accept=None))

    def candidate(self) -> None:
        self.outlive_parent(self.hour(no_publish=True))

    def overtake(self, meanwhile, status: int) -> int | None:
        """All of the job's machines are paused meanwhile, so it cannot end."""
        hour = self.prepare_delta(has_twin=False)
        with self.struck([[]], self.draw, STRUCK_ROWS, **hour.options):
            pids = [pid for machine in self.machines for pid in machine.processes()]
            self.signal(SIGSTOP, *pids)
            meanwhile()
            self.signal(SIGCONT, *pids)
        if status == REFUSED:
            return self.end(self.job, hour, time.time(), status)
        assert self.job.process.wait() == status, self.job.process.output
        return self.note_folder(time.time())

    def rollback_in_job(self) -> None:
        self.hour()
        self.outlive_parent(self.overtake(self.rollback, REFUSED))

    def later_job(self) -> None:
        """It removes the parent of a job that is still running."""
        self.overtake(lambda: self.hour(keep=0, no_delta=self.draw.choice([True, None])), status=1)

    def race(self) -> None:
        """Two jobs of the same rows, so it does not matter whose version is whose."""
        hour, since = self.prepare_delta(CALM_ROWS), time.time()
        jobs = [self.lab.train(**hour.options | {"keep": 0, "state": name}) for name in "ab"]
        assert 0 in [job.process.wait() for job in jobs], [job.process.output for job in jobs]
        for number in self.list_versions().keys() - self.made.keys():
            self.note_version(number, hour)
        self.note_folder(since)

    def leftovers(self) -> None:
        """Some files outlast their cleaning, as when its master dies."""
        files = {file: file.read_bytes() for file in self.folder.glob("*/*") if file.is_file()}
        self.hour(keep=0, no_delta=True)
        for file, data in sorted(files.items()):
            if not file.exists() and self.draw.random() < 0.5:
                file.write_bytes(data)
        self.note_folder(time.time())
        self.hour()

    def damage(self) -> None:
        """A bit flips on the way to the copy, and is mended once its service has refused that."""
        self.hour(copies=False)
        service = self.traffic["copy"].service
        self.copy_as_the_manual_says(damages=True)
        refusal = f"cannot take up version {self.current},"
        wait_until(lambda: refusal in service.process.output, "the damaged version's refusal")
        assert service.metrics()["behind"] == 1
        since = time.time()
        self.copy_as_the_manual_says()
        self.follow("copy", str(self.copy), since)

    def close(self) -> list[dict]:
        for each in *self.traffic.values(), self.events:
            each.close()
        return [event for record in read_records(self.lab.folder / "served") for event in record]


STEPS = ["hour", "day", "faults", "lost_worker", "struck_export", "rollback", "refusal"]
STEPS += ["candidate", "rollback_in_job", "later_job", "race", "leftovers", "damage"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", nargs="+", choices=STEPS, help="(all, in a drawn order)")
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--storage", choices=["folder", "web", "s3"], default="folder")
    parser.add_argument("--copiers", nargs="+", default=["cp -r"], help="such as 'rsync -a'")
    add_folder_option(parser)
    options = parser.parse_args()
    draw = Random(options.seed)
    steps = options.steps or draw.sample([*STEPS, "day", "day"], len(STEPS) + 2)
    with laboratory(options.folder) as lab:
        copiers = [] if options.storage == "s3" else options.copiers
        series = Series(lab, options.storage, copiers, draw)
        try:
            for step in "hour", "day", "hour", *steps:
                print(f"Seed {options.seed}: {step}", flush=True)
                getattr(series, step)()
        finally:
            record = series.close()
            broken = broken_promises(record)
            answers = sum(event["is"] == "answer" for event in record)
            deltas = sum(bool(event.get("bases") and event["whole"]) for event in record)
            print(f"{answers} answers, {deltas} deltas with twins. Broken: {broken or 'nothing'}")
        assert not broken, broken
        assert deltas, "no delta was compared with a whole model"


if __name__ == "__main__":
    main()
