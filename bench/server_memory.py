#!/usr/bin/env python3
"""Measures the servers' peak memory for each weight and copy, in a job of the full size's shards.

Halfway, one server loses its process and its files, so that it must catch up from the others.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

SERVERS = 4
COPIES = 3


def descendants(pid: int) -> Iterator[int]:
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in map(int, children.read_text().split()):
            yield child
            yield from descendants(child)


def server_peaks(job: int) -> dict[int, int]:
    peaks = {}
    try:
        for pid in descendants(job):
            if "server" in Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:2]:
                status = Path(f"/proc/{pid}/status").read_text()
                peaks[pid] = 1024 * int(status.split("VmHWM:")[1].split()[0])
    except (OSError, IndexError):
        pass  # A process has just ended.
    return peaks


def wipe(pid: int, scratch: Path) -> None:
    files = [file.resolve() for file in Path(f"/proc/{pid}/fd").iterdir()]
    folder = next(file for file in files if file.is_dir() and scratch in file.parents)
    os.kill(pid, signal.SIGSTOP)
    shutil.rmtree(folder)
    os.kill(pid, signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, metavar="DATA", help="as bench/train.py leaves it")
    parser.add_argument("--weights", type=int, default=250_000_000)
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[1] / "build")
    parser.add_argument("--scratch", type=Path, help="for the servers' disks; default: DATA")
    args = parser.parse_args()
    peaks: dict[int, int] = {}
    with tempfile.TemporaryDirectory(dir=args.scratch or args.data) as scratch:
        files = ["--format", "criteo", "--data", args.data / "train", "--out", f"{scratch}/model"]
        shape = ["--workers", 12, "--servers", SERVERS, "--replicas", COPIES, "--matrices", 20]
        size = ["--weights", args.weights, "--epochs", args.epochs, "--state", f"{scratch}/state"]
        words = [args.build / "nightjar", "train", *files, *shape, *size]
        words += ["--snapshot-bytes", 64 << 20]
        job = subprocess.Popen([str(word) for word in words], stdout=subprocess.DEVNULL)
        wiped = False
        while job.poll() is None:
            peaks |= server_peaks(job.pid)
            if not wiped and len(list(Path(scratch).rglob("*snapshot"))) >= SERVERS * COPIES:
                wipe(min(peaks), Path(scratch).resolve())
                wiped = True
            time.sleep(0.1)
    if job.returncode != 0 or not wiped:
        sys.exit("the job failed, or ended before every copy had a snapshot")
    each = sorted(peak * SERVERS / COPIES / args.weights for peak in peaks.values())
    print("peak bytes for each weight and copy:", *(f"{size:.2f}" for size in each))


if __name__ == "__main__":
    main()
