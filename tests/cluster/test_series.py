"""Seeded series of counted nights, mixed with what operators and storage do to a model's folder,
and to the store of a local cluster or of agents.

After every command the current model loads, holds each confirmed night that was not taken back
exactly once, and the user's own files are untouched. NIGHTJAR_SERIES_SEEDS=N tries more seeds.
"""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections import Counter

import pytest
from harness import NIGHTJAR, flags, wait_until
from storage_servers import Proxy, start_nginx

SEEDS = range(int(os.environ.get("NIGHTJAR_SERIES_SEEDS", 2)))
EVENTS = 14
USERS_FILES = ["notes.txt", "parts/2027-01-05-shard0.tsv", "versions/old.json", "logs/a.csv"]
FIRST_ROWS = 200  # Night n has this many and n more, so its count names it.


class Weather:
    """What the web server does to one later request."""

    def __init__(self):
        self.clear()

    def clear(self):
        self.fault, self.out_until = None, 0

    def plan(self, fault, after):
        self.fault, self.countdown = fault, itertools.count(after, -1)

    def __call__(self, request, forward):
        strikes = self.fault == "outage" or (self.fault and request.command not in ("GET", "HEAD"))
        if strikes and next(self.countdown) == 0:
            if self.fault == "lost reply":
                forward()
                return 503
            self.out_until = time.monotonic() + 1.5
        return 503 if time.monotonic() < self.out_until else forward()


class Series:
    def __init__(self, lab, seed, out, weather):
        self.lab, self.out, self.weather = lab, out, weather
        self.draw = random.Random(seed)
        self.folder, self.state = lab.folder / "www/model", lab.folder / "state"
        self.helpers = set(lab.living())
        self.held = []  # The nights of the current model, oldest first.
        self.nights = 0
        self.unfinished = None  # The night that the state folder may hold.
        self.saved_folder = self.saved_state = None
        assert self.end(self.start(self.new_night())) == 0
        for name in USERS_FILES:
            (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / name).write_text(name)
        self.expect([0])

    def new_night(self):
        night, self.nights = self.nights, self.nights + 1
        rows = (f"{row % 2},n{night},r{night}x{row}\n" for row in range(FIRST_ROWS + night))
        (self.lab.folder / f"night-{night}.csv").write_text("click,night,row\n" + "".join(rows))
        return night

    def where(self):
        return {"state": self.state}

    def await_quiet(self):
        wait_until(lambda: set(self.lab.living()) <= self.helpers, "the job's processes to end")

    def start(self, night, **more):
        options = {"data": f"night-{night}.csv", "format": "csv", "label": "click"}
        options |= {"model": "count", "init": self.out, "out": self.out, **self.where()}
        options |= {"workers": 2, "servers": 2, "staleness": 0, "step_rows": 2}
        if self.unfinished not in (None, night):
            options["fresh"] = True
        return self.lab.start(NIGHTJAR, "train", *flags(**options, **more))

    def end(self, process):
        code = process.wait()
        self.await_quiet()
        self.weather.clear()
        print(f"exit code {code}:", *process.output.splitlines()[-3:], sep="\n    ")
        return code

    def expect(self, *outcomes):
        """The model must hold the nights of one of the outcomes, and nothing else."""
        counts = Counter(int(line[2]) for line in self.lab.dump(self.out))

        def counts_of(nights):
            rows = [FIRST_ROWS + night for night in nights]
            return Counter([sum(rows), *rows]) + Counter({1: sum(rows)})

        found = [nights for nights in outcomes if counts_of(nights) == counts]
        assert found, f"expected one of {outcomes}, but the counts are {counts}"
        self.held = found[0]
        assert [(self.folder / name).read_text() for name in USERS_FILES] == USERS_FILES

    def with_night(self, night):
        return self.held if night in self.held else [*self.held, night]

    def judge(self, night, process):
        code = self.end(process)
        if code != 0 or night not in self.held:
            self.unfinished = None if code == 0 else night
        self.expect(self.with_night(night), *([] if code == 0 else [self.held]))
        return code

    def train(self, night=None):
        """A job that a later one has overtaken may be refused once."""
        night = self.new_night() if night is None else night
        for _ in range(2):
            if self.judge(night, self.start(night)) == 0:
                return
        pytest.fail(f"night {night} cannot be trained")

    def repeat(self):
        self.train(self.draw.randrange(self.nights))

    def under_way(self, night):
        process = self.start(night)
        wait_until(lambda: "Starting" in process.output or not process.running(), "the job")
        time.sleep(self.draw.uniform(0, 0.8))
        return process

    def interrupt(self):
        night = self.new_night()
        process = self.under_way(night)
        process.signal(self.draw.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL]))
        self.judge(night, process)
        if self.state.exists() and self.draw.random() < 0.7:
            self.saved_state = night, self.copy(self.state, self.lab.folder / "saved-state")
        if self.draw.random() < 0.5:
            self.train(night)

    def cancel(self):
        night = self.new_night()
        process = self.under_way(night)
        said = self.lab.run("cancel", *flags(**self.where()), check=False)
        print(said.stdout, said.stderr)
        code = self.judge(night, process)
        if said.returncode == 0 and said.stdout.startswith("Cancelled"):
            assert code != 0 and night not in self.held

    def command(self, *words):
        return self.end(self.lab.start(NIGHTJAR, *words))

    def rollback(self):
        if self.draw.random() < 0.5:
            self.weather.plan("lost reply", self.draw.randrange(3))
        code = self.command("rollback", self.out)
        assert code == 0 or len(self.held) == 1
        self.expect(self.held[:-1] if code == 0 else self.held)

    def promote(self):
        night = self.new_night()
        assert self.end(self.start(night, no_publish=True)) == 0
        self.expect(self.held)
        if self.draw.random() < 0.5:
            assert self.command("promote", self.out) == 0
            self.expect(self.with_night(night))
        else:
            self.train()
            assert self.command("promote", self.out) != 0
            self.expect(self.held)

    def copy(self, source, target):
        shutil.rmtree(target, ignore_errors=True)
        subprocess.run(["cp", "-a", source, target], check=True)
        return target

    def restore_folder(self):
        """Takes a backup the first time."""
        if self.saved_folder is None:
            self.saved_folder = self.held, self.copy(self.folder, self.lab.folder / "saved-model")
            return
        (held, backup), self.saved_folder = self.saved_folder, None
        self.copy(backup, self.folder)
        self.expect(held)
        self.train(self.nights - 1)

    def restore_state(self):
        if self.saved_state is None:
            return self.interrupt()
        night, backup = self.saved_state
        self.copy(backup, self.state)
        self.unfinished = night
        self.train(night)

    def bad_storage(self):
        fault, requests = self.draw.choice([("outage", 60), ("lost reply", 14)])
        self.weather.plan(fault, self.draw.randrange(requests))
        self.train()


class SeriesOnAgents(Series):
    """Its jobs outlive their commands, and a restored store starts them again unasked."""

    def __init__(self, lab, seed, etcd):
        self.etcd, self.snapshot = etcd, lab.folder / "etcd.snapshot"
        self.saved_night = None  # The one that was under way when the snapshot was taken.
        self.may_return = False  # Whether the folder lacks a record of that night's job.
        for name in "ab":
            lab.agent(etcd.url, name)
        super().__init__(lab, seed, "www/model", Weather())

    def where(self):
        return {"store": self.etcd.url}

    def await_quiet(self):
        def is_idle():
            jobs = self.lab.run("jobs", "--json", *flags(**self.where()), check=False)
            return jobs.returncode == 0 and not json.loads(jobs.stdout)

        wait_until(is_idle, "the job's end")

    def save_store(self):
        self.saved_night = self.new_night()
        process = self.under_way(self.saved_night)
        self.etcd.save(self.snapshot)
        return process

    def start_over_if_told(self, night):
        """A job that has outlived its store cannot be resumed."""
        process = self.start(night)
        if self.judge(night, process) != 0:
            assert "older than the servers' state" in process.output
            assert self.judge(night, self.start(night, fresh=True)) == 0

    def restore_at_once(self):
        """The snapshot is only a moment old."""
        process = self.save_store()
        night, self.saved_night = self.saved_night, None
        self.etcd.restore(self.snapshot)
        self.judge(night, process)
        self.start_over_if_told(night)

    def restore_later(self):
        """Takes a snapshot the first time."""
        if self.saved_night is None:
            process = self.save_store()
            assert self.judge(self.saved_night, process) == 0
            self.may_return = False
            return
        night, self.saved_night = self.saved_night, None
        self.etcd.restore(self.snapshot)
        self.await_quiet()
        self.expect(self.held, *([self.with_night(night)] if self.may_return else []))
        self.unfinished = None
        self.start_over_if_told(night)

    def restore_folder(self):
        self.may_return |= self.saved_folder is not None
        super().restore_folder()


@pytest.mark.parametrize("seed", SEEDS)
def test_no_night_is_lost_or_doubled_when_etcd_is_restored(lab, etcd, seed):
    series = SeriesOnAgents(lab, f"{seed} etcd", etcd)
    others = [series.train, series.repeat, series.cancel, series.rollback, series.promote]
    others += [series.restore_folder] * 2
    # Every seed restores a snapshot that is fresh, and one that other events have outdated.
    blocks = [[series.restore_at_once], *([event] for event in series.draw.choices(others, k=2))]
    blocks.append([series.restore_later, *series.draw.choices(others, k=2), series.restore_later])
    series.draw.shuffle(blocks)
    for event in [*itertools.chain(*blocks), series.train]:
        print(f"\n{event.__name__}, on nights {series.held}")
        event()


@pytest.mark.parametrize("storage", ["path", "web"])
@pytest.mark.parametrize("seed", SEEDS)
def test_no_night_is_lost_or_doubled(lab, seed, storage):
    weather, out = Weather(), "www/model"
    with contextlib.ExitStack() as stack:
        if storage == "web":
            proxy = Proxy(start_nginx(lab, lab.folder / "www"), weather)
            out = stack.enter_context(proxy).url + "/model"
        series = Series(lab, f"{seed} {storage}", out, weather)
        events = [series.train, series.repeat, series.cancel, series.rollback, series.promote]
        events += [series.interrupt, series.restore_folder, series.restore_state] * 2
        events += [series.bad_storage] * (3 if storage == "web" else 0)
        for event in series.draw.choices(events, k=EVENTS):
            print(f"\n{event.__name__}, on nights {series.held}")
            event()
