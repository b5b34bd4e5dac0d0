#!/usr/bin/python3
"""Strikes short click jobs as they train, and between their last row and their publication.

Each job starts from a model whose weights it cannot move, on a night so small that all its rows are
in the level sample, and on which those weights are worse than useless. One bias alone then predicts
the night's clicks, and a step that the sample lacks or holds twice gives another. The report's
scores must be those of the published model, so scorers and servers must have had the same shift.
Some held-out values are empty or new, so they must have had the same columns' averages too, and
those must be the averages of the night's rows.
"""

import argparse
import json
import os
import re
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP

import numpy as np

from rig import PATIENCE, Cluster, Shape, add_folder_option, add_guarded_option, laboratory  # isort: skip
from checks import violations
from drive import strike
from faults import DELAYS, DELEGATES, LINKS, LOSE_DATA, MACHINES, PROCESSES
from harness import Lab
from history import by_job
from network import isolate

WORKERS = 3
ROWS = 3000
STEP_ROWS = 16
STEP_SECONDS = 0.03
LONGEST_HOLD = 3
# Of the calibration. Margins are scored in bins of 1/128, which moves it by about 5e-5. One step
# more or less moves it by about 1e-3.
TOLERANCE = 2e-4
AVERAGES_TOLERANCE = 1e-5
CSV = {"format": "csv", "label": "click"}
MILD = [*PROCESSES, *MACHINES, *DELEGATES, *LINKS, *DELAYS]
FAVOURITES = ["kill-task", "kill-server", "kill-master", "kill-everything"]


def write_night(file: Path, rows: int, sign: int, seed: int) -> None:
    effects = np.random.default_rng(0).normal(0, 1.2, (4, 40))
    draw = np.random.default_rng(seed)
    values = draw.integers(40, size=(rows, 4))
    margins = sign * effects[range(4), values].sum(axis=1) - 1
    clicks = draw.random(rows) < 1 / (1 + np.exp(-margins))
    lines = (f"{y:d},v{a},v{b},v{c},v{d}\n" for y, (a, b, c, d) in zip(clicks, values, strict=True))
    file.write_text("click,a,b,c,d\n" + "".join(lines))


def hide_values(file: Path) -> None:
    """Leaves a quarter of the values empty, and makes another quarter new."""
    text = re.sub(r"v1\d\b", "", file.read_text())
    file.write_text(re.sub(r"v(2\d)\b", r"new\1", text))


def forget_level(model: Path) -> None:
    """A small night is otherwise calibrated to a blend of its own level and its parent's."""
    report = json.loads((model / "report.json").read_text())
    job = report["model"]["job"]
    del report["checksum"], job["averages"]["level"], job["averages"]["tables"]
    (model / "report.json").write_text(json.dumps(report))


def averages_of(margins: np.ndarray, weights: np.ndarray) -> np.ndarray:
    """By the rule of journal/unseen-values.md. `weights` is [column, row]."""
    whole, bare = 1 / (1 + np.exp(-margins)), 1 / (1 + np.exp(weights - margins))
    rate, bare_rates = whole.mean(), bare.mean(axis=1)
    slopes = (bare * (1 - bare)).mean(axis=1) / (bare_rates * (1 - bare_rates))
    return np.log(rate / (1 - rate) * (1 - bare_rates) / bare_rates) / slopes


def is_whole(before: dict | None, status: dict) -> bool:
    moved = status["rows_trained"] > (before["rows_trained"] if before else 0)
    placed = all(process["pid"] for process in status["tasks"] + status["servers"])
    return status["state"] == "running" and moved and placed and not status["degraded_shards"]


class Endings(Cluster):
    def __init__(self, lab: Lab, guarded: bool) -> None:
        write_night(lab.folder / "first.csv", 200_000, sign=1, seed=1)
        write_night(lab.folder / "held-out.csv", 20_000, sign=-1, seed=2)
        hide_values(lab.folder / "held-out.csv")
        lab.train(**CSV, data="first.csv", out="parent", weights=4_000_000).finish()
        forget_level(lab.folder / "parent")
        shape = Shape(machines=["master,server,worker"] * 5, etcd_members=3, guarded=guarded)
        shape.namespaces = shape.own_disks = shape.bad_disks = True
        super().__init__(lab, shape, recorder=[])
        self.struck: Counter[str] = Counter()

    def submit(self) -> None:
        self.job = self.lab.train(**self.options)

    def wait(self, holds) -> bool:
        """Until it holds of a new status, or else the command has ended."""
        since = time.time()
        while self.job.process.running():
            status = self.poller.latest
            if status and status["asked"] > since and holds(status):
                return True
            assert time.time() < since + PATIENCE, f"it stands still: {status}"
            time.sleep(0.002)
        return False

    def pace(self, seconds: float) -> None:
        for machine in self.machines:
            (machine.requests / "seconds-per-write").write_text(str(seconds))

    def training_has_ended(self, job: str) -> bool:
        """By the logs, as the whole ending can pass between two answers of `status`."""
        logs = (log for m in self.machines for log in m.folder.glob(f"logs/{job}/master*"))
        return any(b": exporting" in log.read_bytes() for log in logs)

    def strike_the_ending(self, draw: Random) -> None:
        status = self.poller.latest
        groups = {role: [p["pid"] for p in status[role]] for role in ("tasks", "servers")}
        groups |= {"a task": [draw.choice(groups["tasks"])], "master": [status["master"]["pid"]]}
        for name, shard in ("the bias", 0), ("a shard", draw.randrange(len(status["shards"]))):
            groups[f"{name}'s primary"] = [groups["servers"][status["shards"][shard]["primary"]]]
        names = draw.sample(list(groups), draw.choice([1, 1, 2, 3]))
        pids = {pid for name in names for pid in groups[name]} & set(self.lab.living())
        number, delay = draw.choice([SIGKILL, SIGKILL, SIGSTOP]), draw.choice([0, 0.03, 0.1])
        self.pace(0)
        deadline = time.time() + PATIENCE
        while not self.training_has_ended(status["job"]):
            assert time.time() < deadline, f"it stands still: {self.poller.latest}"
        time.sleep(delay * draw.random())
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        published = (self.job.out / "report.json").exists()
        self.struck["too late" if published else "before publication"] += 1
        self.say(f"{number.name} to {names}")
        if not published and draw.random() < 0.5:
            strike(self, [draw.choice(draw.choice([FAVOURITES, MILD]))], LONGEST_HOLD, draw)
        time.sleep(draw.uniform(0, 2 * LONGEST_HOLD) if number == SIGSTOP else 0)
        self.signal(SIGCONT, *pids)

    def train(self, seed: int) -> None:
        draw, night = Random(seed), f"night-{seed}.csv"
        write_night(self.lab.folder / night, ROWS, sign=-1, seed=seed)
        self.epochs = 1 + seed % 2
        self.options = CSV | self.etcd.options | {"data": night, "eval": "held-out.csv"}
        self.options |= {"init": "parent", "out": f"model-{seed}", "learning_rate": 1e-9}
        self.options |= {"workers": WORKERS, "servers": draw.choice([3, 4]), "accept": "all"}
        self.options |= {"epochs": self.epochs, "agents": 5}
        self.options |= {"step_rows": STEP_ROWS * self.epochs, "report_interval_ms": 100}
        self.pace(STEP_SECONDS)
        self.submit()
        self.start_recording(self.lab.folder / f"records-{seed}", resumes=True)
        try:
            for names in [draw.choice(list(LOSE_DATA))], draw.choices(FAVOURITES, k=2), []:
                with self.calm():
                    if not self.wait(partial(is_whole, self.poller.latest)):
                        break
                if names:
                    strike(self, names, 0.5, draw)
                else:
                    self.strike_the_ending(draw)
            with self.calm():
                self.wait(lambda status: False)
        finally:
            found = [violations(history) for history in by_job(self.end_recording(), WORKERS)]
        assert not any(found), found
        self.check(self.job.finish(), night)

    def check(self, report: dict, night: str) -> None:
        def scores(file: str) -> dict:
            return json.loads(self.lab.run("eval", self.job.out, "--data", file, "--json").stdout)

        assert report["rows_trained"] == ROWS * self.epochs
        calibration, published = scores(night)["calibration"], scores("held-out.csv")
        print(f"calibrated to {calibration:.6f}; endings struck: {dict(self.struck)}", flush=True)
        assert abs(calibration - 1) < TOLERANCE, "the level sample is not the night"
        for name in "rows", "calibration", "logloss":
            ratio = float(report["eval"][name]) / float(published[name])
            assert abs(ratio - 1) < 1e-5, f"the report's {name} is not the model's: {ratio}"
        self.check_averages(report, night)

    def check_averages(self, report: dict, night: str) -> None:
        """They were measured before the shift, which no client sees, so one shift must fit all."""
        header, *rows = [line.split(",") for line in (self.lab.folder / night).read_text().split()]
        hidden = [[*row[:c], "new", *row[c + 1 :]] for c in range(1, len(header)) for row in rows]
        text = "".join(",".join(row) + "\n" for row in [header, *rows, *hidden])
        (self.lab.folder / "probes.csv").write_text(text)
        said = self.lab.run("predict", self.job.out, "--data", "probes.csv").stdout
        scores = np.array(said.split(), float).reshape(-1, ROWS)
        margins = np.log(scores / (1 - scores))
        found = np.array([one["weight"] for one in report["model"]["job"]["averages"]["columns"]])
        weights = margins[0] - margins[1:] + found[:, None]

        def gap_at(shift: float) -> float:
            return np.abs(averages_of(margins[0] + shift, weights) - found).max()

        coarse = min(np.arange(-2, 2, 1e-2), key=gap_at)
        gap = min(map(gap_at, coarse + np.arange(-1e-2, 1e-2, 1e-5)))
        print(f"the averages are within {gap:.1e} of the night's", flush=True)
        assert gap < AVERAGES_TOLERANCE, f"the averages are not the night's: {found}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--jobs", type=int, default=20, help="each takes the next seed (20)")
    add_guarded_option(parser)
    add_folder_option(parser)
    options = parser.parse_args()
    isolate()
    with laboratory(options.folder) as lab:
        endings = Endings(lab, options.guarded)
        try:
            for seed in range(options.seed, options.seed + options.jobs):
                print(f"Seed {seed}", flush=True)
                endings.train(seed)
        finally:
            endings.remove_disks()


if __name__ == "__main__":
    main()
