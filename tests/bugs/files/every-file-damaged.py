#!/usr/bin/python3
"""Flips a bit of, zeroes, cuts and removes each kind of file that a night reads from --out.

The night must end as it does without the damage. Or it fails with the model unchanged, and ends so
when it is repeated. Only a file that an earlier job left is mended before that repeat.

The files are found by watching an undamaged night's requests, so a new kind is tried unasked. Each
is damaged once, just before it is first read, and in another trial before it is last read.
damaged-piece-list-drops-weights.py and resharder_test.cc cover the files of large models.

--control: nothing is damaged.
"""

import collections
import concurrent.futures
import gzip
import itertools
import os
import re
import shutil
import threading
from pathlib import Path

import numpy as np
import rig

DAMAGES = {
    "flip": lambda data: (
        data[: len(data) // 2] + bytes([data[len(data) // 2] ^ 4]) + data[len(data) // 2 + 1 :]
    ),
    "zero": lambda data: bytes(len(data)),
    "cut": lambda data: data[: len(data) // 96 * 48],  # Tallies have 48 bytes each.
    "remove": lambda data: None,
}
rng = np.random.default_rng(3)
web = rig.Nginx()
proxy = rig.Proxy(web.port)
trials, numbers = {}, itertools.count()


def write_log(name, rows):
    site, ad, user = (rng.integers(0, size, rows) for size in (10, 10, 10**7))
    columns = dict(site=rig.named("s", site), ad=rig.named("a", ad), user=rig.named("u", user))
    rig.write_csv(name, dict(click=rig.clicks(rng, site / 3 + ad / 6 - 3.5), **columns))


def train(out, *more):
    words = ["train", "--format=csv", "--label=click", "--workers=1", "--servers=2", "--replicas=2"]
    return [*words, "--out", out, *(word.replace("OUT", out) for word in more)]


class Trial:
    """One night, on its own copy of a series. `target` is a kind of file, and which of its reads."""

    def __init__(self, series, words, target=None, damage=None):
        self.name, self.target, self.damage = f"t{next(numbers)}", target, damage
        self.folder = Path(web.files, "models", self.name)
        rig.call("cp", "-a", Path(web.files, "models", series), self.folder)
        self.old = {file: file.read_bytes() for file in self.folder.rglob("*") if file.is_file()}
        self.words = train(f"{proxy.url}/models/{self.name}", *words, f"--state={self.name}")
        self.reads, self.hit, self.lock = collections.Counter(), None, threading.Lock()
        trials[self.name] = self

    def before_read(self, file):
        report = self.folder / "report.json"
        # Damage after the publication is no longer the night's affair.
        if self.hit or not file.is_file() or report.read_bytes() != self.old[report]:
            return
        kind = str(file.relative_to(self.folder))
        if file not in self.old:
            kind = re.sub(r"\d{16}-\w+|-server\d+-attempt[-\w]+|\d{5,}", "*", kind)
        self.reads[kind] += 1
        if (kind, self.reads[kind]) != self.target or rig.CONTROL:
            return
        self.hit, data = file, DAMAGES[self.damage](file.read_bytes())
        if data is None:
            return file.unlink()
        later = file.stat().st_mtime + 2  # As any write gives it, but nginx counts whole seconds.
        file.write_bytes(data)
        os.utime(file, (later, later))

    def model(self):
        dumped = rig.run("dump", self.folder)
        return dumped.code, hash(frozenset(dumped.out.splitlines()))

    def find_fault(self, before, code, after):
        job = rig.run(*self.words)
        # A new model must be whole even while the old file is damaged, unless that is its base.
        needs_old = (
            after == before
            or job.code != code
            or "parts/" in self.target[0]
            and self.target[1] == 1
        )
        if self.hit in self.old and needs_old:
            self.hit.write_bytes(self.old[self.hit])
        if job.code not in (0, code):
            if self.model() != before:
                return f"exit {job.code} changed the model: {job.last}"
            job = rig.run(*self.words)
        if (job.code, self.model()) != (code, after):
            return f"exit {job.code} for {code}, or another model: {job.last}"
        shutil.rmtree(self.folder)
        return None


def watch(request, serve):
    if request.command == "GET" and (trial := trials.get(request.path.split("/")[2])):
        with trial.lock:
            trial.before_read(Path(web.files + request.path))
    return serve()


def find_faults(series, words, code, wanted):
    sound = Trial(series, words)
    before = sound.model()
    rig.must(*sound.words, code=code)
    after = sound.model()
    kinds = [kind for kind in sound.reads if "shard1" not in kind]
    if missed := [end for end in wanted if not any(kind.endswith(end) for kind in kinds)]:
        raise rig.CannotJudge(f"{words} read no {missed}: {kinds}")

    def attempt(plan):
        fault = Trial(series, words, *plan).find_fault(before, code, after)
        return fault and f"{words} {plan}: {fault}"

    # The first night tries every file. The others try those on which their refusal rests.
    kinds = [kind for kind in kinds if after != before or kind.endswith(wanted)]
    targets = {(kind, read) for kind in kinds for read in (1, sound.reads[kind])}
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        return list(pool.map(attempt, itertools.product(sorted(targets), DAMAGES)))


def case():
    for name, rows in (
        ("mon", 20_000),
        ("tue", 1000),
        ("wed", 1000),
        ("thu", 20_000),
        ("held", 3000),
        ("late", 1000),
    ):
        write_log(f"{name}.csv", rows)
    rig.write("mon.gz", gzip.compress(Path("mon.csv").read_bytes()))
    counts = ["--model=count", "--init=OUT"]
    for day in "mon", "late", "tue":
        rig.must(*train(f"{web.url}/models/counts", *counts, f"--data={day}.csv"))
    if rig.report(f"{web.files}/models/counts").get("builds_on") != [2]:
        raise rig.CannotJudge("the third night is no delta")
    rig.must(*train(f"{web.url}/models/clicks", "--data=mon.csv"))
    proxy.hook = watch
    worse = ["--data=thu.csv", "--eval=held.csv", "--ignore=site"]
    results = [
        *find_faults("counts", [*counts, "--data=wed.csv"], 0, (".weights", ".state", ".tallies")),
        *find_faults("counts", [*counts, "--data=mon.gz"], 0, (".tallies", ".inputs")),
        *find_faults("counts", ["--model=count", "--data=mon.gz"], 0, ("trained.inputs",)),
        *find_faults("clicks", worse, 3, ("-previous",)),
    ]
    faults = [fault for fault in results if fault]
    return bool(faults), "\n".join([f"{len(faults)} of {len(results)} trials failed", *faults[:5]])


rig.main(case)
