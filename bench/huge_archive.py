#!/usr/bin/env python3
"""Counts the rows of one archive that is past every 32-bit limit, while workers are killed.

Each block of rows carries its number, so a row that is lost or read twice changes a count. The
stall is the longest time in which a task's step count stood still, as `nightjar status` shows it.
"""

import argparse
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import Job  # noqa: E402
from machines import temporary_lab  # noqa: E402

BLOCK_ROWS = 100_000  # More text than a compressor's window, so the blocks can share their noise.
KILLS_AT = (0.3, 0.5, 0.7, 0.8)  # Shares of the rows.


def write_archive(path: Path, compressor: str, size: float) -> tuple[int, int]:
    """Returns the number of blocks, and the bytes of text."""
    draws = np.random.default_rng(0)
    block = b"".join(
        b"%d,b######,%s%s\n" % (draws.random() < 0.1, draws.bytes(50).hex().encode(), b"-" * 150)
        for _ in range(BLOCK_ROWS)
    )
    blocks = 0
    with (
        path.open("wb") as file,
        subprocess.Popen(compressor.split(), stdin=subprocess.PIPE, stdout=file) as process,
    ):
        assert process.stdin
        process.stdin.write(b"click,block,noise\n")
        while path.stat().st_size < size:
            process.stdin.write(block.replace(b"######", b"%06d" % blocks))
            blocks += 1
    assert process.returncode == 0
    return blocks, blocks * len(block)


def kill_workers(job: Job, rows: int) -> float:
    """Follows the job to its end, and returns the longest stall."""
    kills = list(KILLS_AT)
    moved: dict[int, tuple[int, float]] = {}
    longest = 0.0
    while job.process.running():
        status = job.status()
        if not status or not status["rows_trained"]:
            continue
        now = time.monotonic()
        tasks = [task for task in status["tasks"] if not task["finished"]]
        for task in tasks:
            steps, since = moved.setdefault(task["id"], (task["steps"], now))
            longest = max(longest, now - since)
            if task["steps"] != steps:
                moved[task["id"]] = (task["steps"], now)
        pids = [task["pid"] for task in tasks if task["pid"]]
        if kills and pids and status["rows_trained"] > kills[0] * rows:
            os.kill(pids[len(kills) % len(pids)], signal.SIGKILL)
            kills.pop(0)
    assert not kills, job.process.output
    return longest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--compressor", default="gzip -1", help='such as "zstd -1"')
    parser.add_argument("--gib", type=float, default=6, help="the archive's size")
    options = parser.parse_args()
    with temporary_lab() as lab:
        archive = lab.folder / "log"
        blocks, text = write_archive(archive, options.compressor, options.gib * 2**30)
        rows = blocks * BLOCK_ROWS
        print(f"{archive.stat().st_size} bytes, {text} of text, {rows} rows", flush=True)
        for model in "count", "lr":
            start = time.monotonic()
            shape = {"format": "csv", "label": "click", "workers": 3, "report_interval_ms": 100}
            job = lab.train(
                data=archive, ignore="noise", model=model, out=model, state=None, **shape
            )
            stall = kill_workers(job, rows)
            report = job.finish()
            assert (report["rows_trained"], report["rows_skipped"]) == (rows, 0), report
            assert "for want of its restart point" not in job.process.output
            print(f"{model}: {time.monotonic() - start:.0f} s, stall {stall:.1f} s", flush=True)
        counts = sorted(int(line[2]) for line in lab.dump("count"))
        assert counts == [BLOCK_ROWS] * blocks + [rows], counts
        print("every count is exact")


if __name__ == "__main__":
    main()
