"""The logs of a series, an independent count of their ids, and clients that score those ids."""

import hashlib
import json
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from http.client import HTTPException
from pathlib import Path
from random import Random

import numpy as np
from deep_model import keys_of, spell, write_log
from harness import Lab, wait_until
from lane_logs import ENTRY_BITS, SLOT_BITS
from record import Record
from test_serve import scored, serve, tensor
from tracers import COLUMNS, U64, mix

MIN_COUNT, EXPIRE_AFTER, DAYS_TO_FADE = 3, 2, 3
HOURLY_IDS = 400  # In each column. An hour has a few often, and many about MIN_COUNT times.
REQUESTS, REQUEST_ROWS = 4, 100
STORED_BITS = ENTRY_BITS - 2  # A model's file knows a counted id by so many: see id_counts.cc.


def digest(*pieces: bytes) -> str:
    return hashlib.sha256(b"".join(pieces)).hexdigest()[:16]


def ids_with_own_counts(count: int) -> np.ndarray:
    """As ids[row, column], without the few that may share a count: see id_counts.h."""
    ids = np.repeat(np.arange(count)[:, None], len(COLUMNS), axis=1)
    hashes = mix(keys_of(spell(ids))).ravel()
    codes = hashes << U64(64 - SLOT_BITS) | hashes >> U64(SLOT_BITS)
    entries = codes >> U64(64 - STORED_BITS)
    _, entry, sharers = np.unique(entries, return_inverse=True, return_counts=True)
    return ids[(sharers[entry] == 1).reshape(ids.shape).all(axis=1)]


IDS = ids_with_own_counts(4000)
CROWD = IDS[HOURLY_IDS:]  # They make the model so large that an hour is a delta.


def write_hour(file: Path, rows: int, seed: int, with_crowd: bool) -> np.ndarray:
    """Returns the rows' keys."""
    draw = np.random.default_rng(seed)
    ids = IDS[(draw.random((rows, len(COLUMNS))) ** 3 * HOURLY_IDS).astype(int), 0]
    ids = draw.permuted(np.vstack([ids, *[CROWD] * MIN_COUNT * with_crowd]), axis=0)
    file.parent.mkdir(exist_ok=True)
    return write_log(file, draw.random(len(ids)) < 0.2 + 0.3 * (ids[:, 0] % 2), ids)


def write_requests(file: Path) -> list[bytes]:
    """Returns the bodies that together hold the file's rows."""
    ids = np.random.default_rng(0).permuted(IDS[: REQUESTS * REQUEST_ROWS], axis=0)
    ids[::5, 0] = CROWD[: len(ids[::5]), 0]
    write_log(file, np.zeros(len(ids)), ids)
    return [
        json.dumps({"inputs": list(map(tensor, COLUMNS, words.T.tolist()))}).encode()
        for words in np.split(spell(ids).astype(str), REQUESTS)
    ]


@dataclass(frozen=True)
class IdCount:
    """Which ids a version should have, by learning.md's rules of admission and expiry."""

    date: int = 0
    age: int = 0  # The number of days with a job.
    last_used: dict[int, int] = field(default_factory=dict)  # The age, for each key with a row.
    waiting: Counter = field(default_factory=Counter)

    def after(self, date: int, keys: np.ndarray) -> "IdCount":
        age, waiting = self.age + (date > self.date), self.waiting.copy()
        last_used = {key: day for key, day in self.last_used.items() if age - day <= EXPIRE_AFTER}
        if age > self.age:  # The slots take turns to fade.
            old = np.fromiter(waiting, U64)
            turns = (mix(old) % U64(2**SLOT_BITS) + U64(age)) % U64(DAYS_TO_FADE)
            waiting -= Counter(old[turns == 0].tolist())
        for key in keys.ravel().tolist():
            waiting[key] += 1
            if key in last_used or waiting[key] >= MIN_COUNT:
                last_used[key] = age
                del waiting[key]
        return IdCount(max(date, self.date), age, last_used, waiting)


class Traffic:
    """A service that follows one folder, and its clients, which record every answer."""

    def __init__(self, lab: Lab, name: str, model: str, bodies: list[bytes], records: Path) -> None:
        self.name, self.service, self._bodies = name, serve(lab, model), bodies
        self._stop = threading.Event()
        self._versions: list[int | None] = [None, None]  # Of each client's latest answer.
        self._clients = [
            threading.Thread(target=self._ask, args=[client, Record(records, name)], daemon=True)
            for client in range(len(self._versions))
        ]
        for client in self._clients:
            client.start()

    def wait_for(self, version: int) -> None:
        def has_come() -> bool:
            assert self.service.process.running(), self.service.process.output
            return set(self._versions) == {version}

        wait_until(has_come, f"{self.name} to serve version {version}")

    def close(self) -> None:
        self._stop.set()
        for client in self._clients:
            client.join()

    def _ask(self, client: int, record: Record) -> None:
        draw, path = Random(client), f"{self.service.path}/infer"
        with self.service.connect() as connection:
            while not self._stop.wait(0.01):
                request, since = draw.randrange(REQUESTS), time.time()
                try:
                    status, reply = self.service.call(path, self._bodies[request], over=connection)
                except (OSError, HTTPException) as error:
                    status, reply = None, {"error": repr(error)}
                    connection.close()
                if status == 200:
                    version, scores = scored(status, reply)
                    reply = {"version": version, "scores": digest(np.float32(scores).tobytes())}
                    self._versions[client] = version
                asked = {"service": self.name, "request": request, "since": round(since, 3)}
                record.add("answer", **asked, status=status, **reply)
        record.close()
