#!/usr/bin/python3
"""Shares the machine among tests, also between several runs of pytest and ctest.

As a program, `turns.py CORES COMMAND...` runs the command once that many cores are free.
"""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

SHARES_PER_CORE = 4
ALL_SHARES = SHARES_PER_CORE * len(os.sched_getaffinity(0))


@contextlib.contextmanager
def turn(pool, wanted, size):
    """Holds `wanted` of a pool's `size` places. Each is a lock, which ends with its owner."""
    folder = Path(__file__).resolve().parents[1] / ".pytest_cache"
    folder.mkdir(exist_ok=True)
    with open(folder / f"{pool}.queue", "a") as queue, open(folder / pool, "a") as places:
        # Only the head of the queue gathers places, so small tests cannot keep a large one waiting.
        fcntl.lockf(queue, fcntl.LOCK_EX)
        held = set()
        while True:
            for place in range(size):
                if len(held) < wanted:
                    with contextlib.suppress(BlockingIOError):
                        fcntl.lockf(places, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, place)
                        held.add(place)
            if len(held) == wanted:
                break
            time.sleep(0.02)
        fcntl.lockf(queue, fcntl.LOCK_UN)
        yield


def turn_on_cores(cores):
    shares = round(cores * SHARES_PER_CORE)
    return turn("cores", min(max(shares, 1), ALL_SHARES), ALL_SHARES)


def run_in_turn(cores, *command):
    with turn_on_cores(float(cores)):
        # Linux shares the cores out by session first, and the caller's session has the compilers.
        child = subprocess.Popen(command, start_new_session=True)
        for number in signal.SIGHUP, signal.SIGINT, signal.SIGTERM:
            signal.signal(number, lambda received, _: os.killpg(child.pid, received))
        return child.wait()


if __name__ == "__main__":
    sys.exit(run_in_turn(*sys.argv[1:]))
