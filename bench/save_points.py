#!/usr/bin/python3
"""What save points cost a local job, and how soon a continuation goes on from one.

    bench/save_points.py FOLDER -- --data logs/train --eval logs/test --format criteo --model deep

It trains without save points, with as many as the job allows itself, and with a shard that is
deleted after a save point. Each run prints a line, whose held-out loss should match the others'.
With --resize-to it compares an undisturbed job with one that is resized halfway.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

NIGHTJAR = Path(os.environ.get("NIGHTJAR_BUILD", Path(__file__).parents[1] / "build")) / "nightjar"


class Job:
    def __init__(self, folder: Path, options: list[str], save_every: str) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        self.folder, self.state = folder, folder / "state"
        self.command = [str(NIGHTJAR), "train", *options, "--save-every", save_every, "--json"]
        self.command += ["--out", str(folder / "model"), "--state", str(self.state)]
        self.start()

    def start(self) -> None:
        with (self.folder / "train.log").open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, stderr=log)

    def wait_for(self, holds: Callable[[dict[str, Any]], object]) -> dict[str, Any]:
        while self.process.poll() is None:
            ask = [str(NIGHTJAR), "status", "--json", "--state", str(self.state)]
            answer = subprocess.run(ask, capture_output=True, check=False)
            status: dict[str, Any] = json.loads(answer.stdout) if answer.returncode == 0 else {}
            if status and holds(status):
                return status
            time.sleep(0.2)
        raise SystemExit(f"The job has ended too soon: see {self.folder}/train.log")

    def finish(self, name: str) -> None:
        report = json.loads(self.process.communicate()[0])
        logs = "".join(log.read_text() for log in self.state.glob("logs/*/master*"))
        made = [line.split("] ")[-1] for line in logs.splitlines() if "] save point" in line]
        print(
            f"{name}: {report['rows_trained']} rows in {report['phases']['training']:.1f} s, "
            f"{report['cpu_seconds']:.1f} CPU-seconds, held-out loss "
            f"{report['eval']['logloss']:.6f}, longest stall {report['longest_stall_seconds']:.1f} "
            f"s, {len(made)} save points, {logs.count('makes no save point')} dropped cuts",
            *made[-1:],
            sep="; ",
            flush=True,
        )
        shutil.rmtree(self.folder)


def lose_a_shard(job: Job, progress: float) -> None:
    first = job.wait_for(lambda now: now["save_point"] and now["progress"] >= progress)
    job.process.send_signal(signal.SIGINT)
    job.process.communicate()
    for file in job.state.glob("servers/*/*/shard-1.*"):
        file.unlink()
    job.start()
    job.wait_for(lambda now: now["continues"])
    gave_up = time.monotonic()
    base = job.wait_for(lambda now: now["state"] == "running")["save_point"]
    print(
        f"The loss came at {first['rows_trained']} rows. After {time.monotonic() - gave_up:.1f} s "
        f"the continuation ran, from {base['rows']} rows in {base['bytes'] / 1e6:.0f} MB."
    )
    job.finish("continued")


def resize(job: Job, servers: int) -> None:
    job.wait_for(lambda now: now["progress"] >= 0.5)
    asked = time.monotonic()
    command = [str(NIGHTJAR), "resize", "--state", str(job.state), "--servers", str(servers)]
    subprocess.run(command, capture_output=True, check=True)
    loaded = time.monotonic() - asked
    now = job.wait_for(lambda now: now["rows_trained"] > now["save_point"]["rows"])
    base = now["save_point"]
    print(
        f"{servers} servers had loaded {base['bytes'] / 1e6:.0f} MB {loaded:.1f} s after the "
        f"request, and status showed new rows {base['age_seconds']:.1f} s after the cut."
    )
    job.finish("resized")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--loss-at", type=float, default=0.7, help="a share of the job")
    parser.add_argument("--resize-to", type=int, metavar="SERVERS")
    parser.add_argument("folder", type=Path, help="its subfolder `job` is made and removed")
    parser.add_argument("options", nargs="+", help="for `nightjar train`")
    args = parser.parse_args()
    folder = args.folder / "job"
    for _ in range(args.repeats):
        Job(folder, args.options, "never").finish("--save-every never")
        if args.resize_to:
            resize(Job(folder, args.options, "never"), args.resize_to)
        else:
            Job(folder, args.options, "1s").finish("--save-every 1s")
    if not args.resize_to:
        lose_a_shard(Job(folder, args.options, "1s"), args.loss_at)


if __name__ == "__main__":
    main()
