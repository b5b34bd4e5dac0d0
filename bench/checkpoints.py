#!/usr/bin/env python3
"""What checkpoints, a short absence and a lost disk cost a large shard under skewed keys.

Needs nine times the shard's size on the disk. NIGHTJAR_BUILD names another build to measure.
"""

import argparse
import bisect
import itertools
import re
import subprocess
import sys
import time
from pathlib import Path

sys.path[:0] = [
    str(Path(__file__).resolve().parents[1] / "tests" / name) for name in ("cluster", "audit")
]
from harness import wait_until  # noqa: E402
from large_shard import LargeShard  # noqa: E402
from machines import temporary_lab  # noqa: E402

STEP_KEYS = 20_000  # As in skewed_worker.py.
Span = tuple[float, float]


def describe(shard: LargeShard, spans: list[Span]) -> str:
    """The speed in those spans of time, and the longest time without a step."""
    times = shard.step_times()
    gaps = [0, *(later - earlier for earlier, later in itertools.pairwise(times))]
    seen = [g for a, b in spans for g in gaps[bisect.bisect(times, a) : bisect.bisect(times, b)]]
    seconds = sum(end - start for start, end in spans)
    if not seen:
        return f"no step in {seconds:.1f} s"
    speed = len(seen) * STEP_KEYS / seconds / 1e6
    return f"{speed:.2f} million keys a second for {seconds:.1f} s, longest stall {max(seen):.2f} s"


def watch_checkpoints(shard: LargeShard, seconds: float) -> None:
    spans: dict[bool, list[Span]] = {False: [], True: []}
    end = time.monotonic() + seconds
    while (start := time.monotonic()) < end:
        writing = any(shard.lab.folder.rglob("shard-0.snapshot-draft"))
        time.sleep(0.1)
        spans[writing].append((start, time.monotonic()))
    print("no checkpoint:", describe(shard, spans[False]))
    print("some replica writes one:", describe(shard, spans[True]))


def bytes_received(pid: int) -> int:
    """On its open connections. A primary dials a returning server anew."""
    sockets = subprocess.check_output(["ss", "-tinpOH"], text=True)
    return sum(map(int, re.findall(rf"pid={pid},.*bytes_received:(\d+)", sockets)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--gigabytes", type=float, default=4, help="of the shard")
    parser.add_argument("--skew", type=float, default=1, help="Zipf's exponent")
    parser.add_argument("--keys-a-second", type=float, default=1e12, help="at most")
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--calm", type=float, default=60, help="seconds before the first fault")
    parser.add_argument("--away", type=float, default=10, help="seconds")
    parser.add_argument("--faults", nargs="*", default=["pause", "reboot", "empty"])
    parser.add_argument("--snapshot-bytes", type=float)
    parser.add_argument("--scratch", type=Path)
    args = parser.parse_args()
    size = args.gigabytes * 1e9
    with temporary_lab(args.scratch) as lab:
        shard = LargeShard(
            lab, size, 16, args.skew, args.keys_a_second, args.workers, args.snapshot_bytes
        )

        def print_peaks() -> None:
            memory, disk = shard.peak_memory() / size, shard.peak_disk / size
            print(f"  peaks so far, in shards: memory {memory:.2f}, disk {disk:.2f}", flush=True)

        wait_until(shard.step_times, "the shard to fill")
        watch_checkpoints(shard, args.calm)
        print_peaks()
        for name in args.faults:
            if name == "pause":
                lost = shard.pause_backup(args.away)
            else:
                keeps_disk = {"reboot": True, "empty": False}[name]
                lost = shard.reboot_backup(args.away * keeps_disk, keeps_disk)
            back = time.monotonic()
            successor = shard.await_whole(None if name == "pause" else lost)["servers"][lost["id"]]
            moved = bytes_received(successor["pid"]) / size
            print(f"{name}: moved {moved:.2f} shards;", describe(shard, [(back, time.monotonic())]))
            print_peaks()
        for log in lab.folder.rglob("server-*.log"):
            print(
                *re.findall(r".*shard 0: (?:sending|loaded|received).*\n", log.read_text()), end=""
            )
        shard.close()


if __name__ == "__main__":
    main()
