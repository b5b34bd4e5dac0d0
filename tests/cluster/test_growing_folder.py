"""A seeded week of a growing folder, held against a simple model of it.

Files arrive late, torn, bad, mended and touched. Commands overlap and are killed, versions are
rolled back, and users are forgotten. After every command, the current model has no bad file and no
file twice. After every command that ran alone, it has every sound file, and the exit code says
whether any other is left. NIGHTJAR_GROWING_SEEDS=N or FIRST-LAST tries more seeds.
"""

import gzip
import json
import os
import random
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
from harness import NIGHTJAR

*_first, _last = map(int, os.environ.get("NIGHTJAR_GROWING_SEEDS", "3").split("-"))
SEEDS = range(*_first, _last + len(_first))
EVENTS = 9
SITES = np.random.default_rng(0).normal(-1.5, 0.8, 30)
# Each layout's names, and how many files an hour has.
LAYOUTS = [
    ("clicks-{hour:03}.csv.gz", 1),
    ("date=2024-09-{day:02}/hour={of_day:02}/part-{part}.csv.gz", 2),
    ("2024-09-{day:02}/{of_day:02}.csv.gz", 1),
    ("part-{hour}.csv.gz", 1),
]
FAULTS_OF_HOURS = ["lost clicks", "doubled clicks", "empty column", "shuffled labels"]
FAULTS_OF_FILES = ["torn", "damaged lines", "no label"]


@dataclass
class File:
    path: Path
    hour: int
    part: int
    fault: str = ""
    rows: int = 0
    is_corrected: bool = False  # Since it was trained, and nobody has accepted that.


class Folder:
    def __init__(self, lab, seed):
        self.lab, self.draw = lab, random.Random(seed)
        self.names, self.parts = LAYOUTS[seed % len(LAYOUTS)]
        self.has_times = self.draw.random() < 0.5
        self.files, self.late, self.hours = {}, [], 0
        self.clock = time.time() - 10**6  # No command waits for files as old as these.

    def stamp(self, path):
        self.clock += 1
        os.utime(path, (self.clock, self.clock))

    def write(self, file, fault="", edition=0):
        rng = np.random.default_rng([file.hour, file.part, edition])
        rows = 0 if fault == "no rows" else 4000 // self.parts + file.hour
        site, user = rng.integers(0, 30, rows), rng.integers(0, 500, rows)
        share = {"lost clicks": 0.3, "doubled clicks": 2.5}.get(fault, 1)
        click = (rng.random(rows) < share / (1 + np.exp(-SITES[site]))).astype(int)
        columns = {
            "klick" if fault == "no label" else "click": (
                rng.permutation(click) if fault == "shuffled labels" else click
            ),
            "site": ["" if fault == "empty column" else f"s{one}" for one in site],
            "user": [f"u{one}" for one in user],
        }
        if self.has_times:
            start = np.datetime64("2024-09-09T00:00:00") + 3600 * file.hour
            columns["time"] = start + np.sort(rng.integers(0, 3600, rows))
        lines = [",".join(map(str, row)) for row in [columns, *zip(*columns.values(), strict=True)]]
        if fault == "damaged lines":
            lines[5::20] = ["0"] * len(lines[5::20])
        packed = gzip.compress("".join(line + "\n" for line in lines).encode(), 1)
        file.path.parent.mkdir(parents=True, exist_ok=True)
        file.path.write_bytes(packed[: len(packed) * 2 // 3] if fault == "torn" else packed)
        self.stamp(file.path)
        file.fault, file.rows = "" if fault == "no rows" else fault, rows
        self.files[str(file.path)] = file

    def deliver(self, hour, fault=""):
        for part in range(self.parts):
            name = self.names.format(hour=hour, day=9 + hour // 24, of_day=hour % 24, part=part)
            is_spared = fault in FAULTS_OF_FILES and part > 0
            self.write(
                File(self.lab.folder / "logs" / name, hour, part), "" if is_spared else fault
            )

    def command(self, *more):
        places = ["--data", "logs", "--only-new", "--init", "model", "--out", "model"]
        small = ["--workers", 1, "--servers", 2, "--keep", 99]
        return ["train", "--format=csv", "--label=click", *places, *small, *more]

    def lineage(self):
        """The reports of the current version and of its ancestors."""
        reports = [json.loads((self.lab.folder / "model/report.json").read_text())]
        while parent := reports[-1].get("parent"):
            version = self.lab.folder / f"model/versions/{parent['version']}.json"
            reports.append(json.loads(version.read_text()))
        return reports

    def trained(self):
        """Checks what must hold at any time, and returns the paths that the model has."""
        reports = self.lineage()
        paths = [path for report in reports for path in report["inputs"]["data"]]
        assert len(paths) == len(set(paths))
        assert not [self.files[path] for path in paths if self.files[path].fault]
        rows = int(reports[0]["model"]["job"]["series"]["rows"])
        assert rows == sum(self.files[path].rows for path in paths)
        for path, file in self.files.items():
            file.is_corrected &= path in paths
        return set(paths)

    def run(self, *more):
        done = self.lab.run(*self.command(*more), check=False)
        print(done.stderr)
        trained = self.trained()
        sound = {path for path, file in self.files.items() if file.rows and not file.fault}
        assert sound <= trained
        has_problem = any(file.fault or file.is_corrected for file in self.files.values())
        assert done.returncode in ((2, 3) if has_problem else (0,))

    def arrive(self):
        for _ in range(self.draw.choice([1, 1, 2, 4])):
            faults = [""] * 12 + ["late", "late", "no rows", *FAULTS_OF_HOURS, *FAULTS_OF_FILES]
            fault = self.draw.choice(faults)
            print("hour", self.hours, fault)
            self.late.append(self.hours) if fault == "late" else self.deliver(self.hours, fault)
            self.hours += 1

    # The events, beside the arrival of hours.

    def run_killed(self):
        command = self.lab.start(NIGHTJAR, *self.command())
        time.sleep(self.draw.uniform(0, 1.5))
        command.kill()

    def run_overlapping(self):
        first = self.lab.start(NIGHTJAR, *self.command())
        time.sleep(self.draw.uniform(0, 0.5))
        second = self.lab.start(NIGHTJAR, *self.command())
        assert {first.wait(), second.wait()} <= {0, 2, 3}, first.output + second.output

    def run_trial(self):
        assert self.lab.run(*self.command("--no-publish"), check=False).returncode in (0, 2, 3)

    def deliver_late(self):
        if self.late:
            self.deliver(self.late.pop(0))

    def mend(self):
        if bad := [file for file in self.files.values() if file.fault]:
            hour = self.draw.choice(bad).hour
            for file in bad:
                if file.hour == hour:
                    self.write(file)

    def touch(self):
        for file in self.draw.sample(list(self.files.values()), 8):
            self.stamp(file.path) if self.draw.random() < 0.7 else file.path.chmod(0o640)

    def correct(self):
        file = self.files[self.draw.choice(sorted(p for p in self.trained() if self.files[p].rows))]
        before = file.path.stat()
        self.write(file, edition=self.draw.randrange(1, 10**6))
        if self.draw.random() < 0.5:
            os.utime(file.path, ns=(before.st_atime_ns, before.st_mtime_ns))
        file.is_corrected = True
        self.run()
        file.is_corrected = False
        self.run("--accept", "changed")

    def roll_back(self):
        if earlier := self.lineage()[1:4]:
            self.lab.run("rollback", "model", self.draw.choice(earlier)["version"])

    def forget(self):
        (self.lab.folder / "users.txt").write_text(f"u{self.draw.randrange(500)}\n")
        self.lab.run("forget", "model", "--column", "user", "--values", "users.txt")


@pytest.mark.parametrize("seed", SEEDS)
def test_every_sound_file_is_trained_once_and_no_bad_one(lab, seed):
    lab.brake.release()
    folder = Folder(lab, seed)
    for folder.hours in range(1, 25):
        folder.deliver(folder.hours - 1)
    folder.run()
    events = [folder.run, folder.run_killed, folder.run_overlapping, folder.run_trial]
    events += [folder.deliver_late, folder.mend, folder.touch, folder.correct]
    events += [folder.roll_back, folder.forget]
    for event in folder.draw.sample(events, EVENTS):
        folder.arrive()
        print(event.__name__)
        event()
        folder.trained()
        if folder.draw.random() < 0.3:
            folder.run()
    folder.run()
    for _ in range(folder.hours):
        folder.mend()
    folder.run()
