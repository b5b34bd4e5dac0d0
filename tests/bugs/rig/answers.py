"""Asks the program about jobs and models."""

import collections
import json
import os
import time

import numpy as np

from .places import NIGHTJAR
from .processes import attempt, clock, must, run, until


def _json_of(result):
    return json.loads(result.out) if result.code == 0 else None


def ask(command, store, *more):
    """The JSON of `status`, `jobs` or `agents` for a store or a state folder. None if it fails."""
    return _json_of(
        run(command, "--store" if "://" in store else "--state", store, "--json", *more)
    )


def status(*where, program=None):
    """Empty if it fails."""
    return _json_of(run("status", "--json", *where, program=program)) or {}


def ask_status(env, *where, inside=()):
    """For a cluster that may not answer. `inside` is a command that enters a machine."""
    program, *words = [*inside, NIGHTJAR, "status", *where, "--json"]
    return _json_of(attempt(*words, program=program, env=env, seconds=12))


def await_rows(store, rows=1):
    def enough():
        now = ask("status", store)
        return now and now["state"] == "running" and now["rows_trained"] >= rows and now

    return until(enough, 40, "training", every=0.1)


def await_successor(store, job):
    """Until another job trains. It is listed as running while this job's master may still save, and
    a snapshot that lacks that save would rightly be refused as older than the servers."""

    def trains():
        now = status("--store", store)
        return now.get("rows_trained") and now["job"] != job

    until(trains, 40, "the other job", every=0.05)


def steps_of(status):
    return [task["steps"] for task in status["tasks"]]


def replacements(status):
    return [f"{e['role']} {e['id']} {e['cause']}" for e in (status or {}).get("timeline", [])]


def seconds_until_all_advance(ask, limit, by=6):
    """None if, in the status that ask() gives, an unfinished task gains fewer steps in time."""
    began, base = clock(), None
    while clock() - began < limit:
        now = ask()
        if now and now["tasks"]:
            base = base or steps_of(now)
            pairs = zip(now["tasks"], base, strict=False)
            if all(task["finished"] or task["steps"] >= steps + by for task, steps in pairs):
                return clock() - began
        time.sleep(0.3)
    return None


def train(*words):
    """The exit code, the report (empty if there is none) and the last line of the messages."""
    result = run("train", "--json", *words)
    try:
        return result.code, json.loads(result.out), result.last
    except ValueError:
        return result.code, {}, result.last


def report(model):
    """None if the folder has none."""
    try:
        with open(os.path.join(model, "report.json")) as file:
            return json.load(file)
    except FileNotFoundError:
        return None


def versions(model):
    """{number: state}, or {} if the folder has none."""
    entries = _json_of(run("versions", model, "--json")) or []
    return {entry["version"]: entry["state"] for entry in entries}


def predict(model, data, *more):
    return np.array(must("predict", model, "--data", data, *more).out.split(), float)


def dump(model):
    """{(matrix, key): the row's values}"""
    lines = map(str.split, must("dump", model).out.splitlines())
    return {(int(words[0]), int(words[1])): list(map(float, words[2:])) for words in lines}


def counts(model):
    """What a `count` model holds, by feature."""
    found = collections.Counter()
    for (_, feature), (count,) in dump(model).items():
        found[feature] += int(count)
    return found


def rows(model):
    """How many rows of `counted` nights a model holds. Each counts its column and the bias."""
    return counts(model).total() // 2


def _mix(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


def key(column, value):
    """A category's feature, by docs/reference/schema.md."""
    state = 0
    for data in (column.encode(), value.encode()):
        for at in range(0, max(len(data), 1), 8):
            state = _mix(state ^ int.from_bytes(data[at : at + 8], "little"))
    return state
