#!/usr/bin/python3
"""Records what `nightjar status` says, from when a job runs until it has ended."""

import argparse
import json
import subprocess
import threading
import time
from pathlib import Path

from record import Record

ENDED = ("succeeded", "failed", "cancelled")
PATIENCE = 20


class Poller:
    def __init__(
        self, command: list[object], records: Path, interval: float, resumes: bool = False
    ) -> None:
        """If the job `resumes` after an end, only `stop` ends the recording."""
        self.latest: dict | None = None  # The last answer, however old.
        self.stop = threading.Event()
        self.between_polls = threading.Lock()  # While it is held, no `status` is running.
        self._command = [*map(str, command), "--json"]
        self._interval, self._resumes = interval, resumes
        self._record = Record(records, "status")

    def run(self) -> None:
        while not self.stop.wait(self._interval):
            with self.between_polls:
                asked = time.time()
                status = self._ask()
            # Until this job starts, the store shows how the one before it ended.
            if status is None or (status["state"] in ENDED and self.latest is None):
                continue
            self._note(asked, status)
            self.latest = status | {"asked": asked}
            if status["state"] in ENDED and not self._resumes:
                break
        self._record.close()

    def _ask(self) -> dict | None:
        try:
            done = subprocess.run(self._command, capture_output=True, timeout=PATIENCE)
        except subprocess.TimeoutExpired:
            return None
        return json.loads(done.stdout) if done.returncode == 0 else None

    def _note(self, asked: float, status: dict) -> None:
        def who(process: dict) -> list:
            return [process["attempt"], process["host"], process["pid"]]

        self._record.add(
            "status",
            asked=round(asked, 3),
            job=status["job"],
            continues=status["continues"],
            state=status["state"],
            explanation=status["explanation"],
            rows=status["rows_trained"],
            save_point=status["save_point"],
            master=[who(status["master"])],
            server=[who(server) for server in status["servers"]],
            task=[who(task) for task in status["tasks"]],
            clocks=[task["clocks"] for task in status["tasks"]],
            finished=[task["id"] for task in status["tasks"] if task["finished"]],
        )
        self._record.flush()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="a folder for the record")
    where = parser.add_mutually_exclusive_group(required=True)
    where.add_argument("--store", help="etcd://HOST:PORT,...")
    where.add_argument("--state", help="a local cluster's folder")
    parser.add_argument("--interval", type=float, default=0.2, help="seconds between polls (0.2)")
    parser.add_argument("--nightjar", default="nightjar", help="the binary")
    options = parser.parse_args()
    target = ["--store", options.store] if options.store else ["--state", options.state]
    Poller([options.nightjar, "status", *target], options.records, options.interval).run()
