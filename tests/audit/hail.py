#!/usr/bin/python3
"""Kills and pauses random processes of short jobs, from their submission to their last moment.

Unlike drive.py it never waits for recovery, so faults also hit start-up, recovery itself, the
retiring of tasks and the export.
"""

import argparse
import time
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP

from rig import Rig, Shape, add_folder_option, add_gradients_option, audited, laboratory  # isort: skip

LONGEST_SECONDS = 20
LONGEST_PAUSE = 3
ROLES = {b"\0master\0": 1, b"\0server\0": 3, b"recorder.py": 3}  # And how often each is hit.


def processes(rig: Rig, role: bytes) -> list[int]:
    def command(pid: int) -> bytes:
        try:
            return Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return b""

    lines = {pid: command(pid) for pid in rig.lab.living()}
    # Agents and the `run` command name the recorder too, after two dashes.
    return [pid for pid, line in lines.items() if role in line and b"\0--\0" not in line]


def hail(rig: Rig, draw: Random) -> None:
    mean_gap = draw.choice([0.1, 0.3, 1])
    end = time.time() + LONGEST_SECONDS
    wake_at: dict[int, float] = {}
    while rig.job.process.running() and time.time() < end:
        time.sleep(draw.expovariate(1 / mean_gap))
        (role,) = draw.choices(list(ROLES), list(ROLES.values()))
        if pids := processes(rig, role):
            pid, number = draw.choice(pids), draw.choice([SIGKILL, SIGKILL, SIGSTOP])
            rig.signal(number, pid)
            rig.say(f"{number.name} to {role.strip(bytes(1)).decode()} {pid}")
            wake_at[pid] = time.time() + draw.uniform(0, LONGEST_PAUSE)
        for pid in [pid for pid, moment in wake_at.items() if moment < time.time()]:
            rig.signal(SIGCONT, pid)
            del wake_at[pid]
    rig.signal(SIGCONT, *wake_at)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--jobs", type=int, default=1, help="each takes the next seed (1)")
    add_gradients_option(parser)
    add_folder_option(parser)
    options = parser.parse_args()
    for seed in range(options.seed, options.seed + options.jobs):
        draw = Random(seed)
        shape = Shape(
            workers=draw.choice([1, 3, 5]),
            servers=draw.choice([2, 3, 4]),
            seconds=draw.choice([0.2, 2]),
            pace=0.004,
            gradients=options.gradients,
            machines=draw.choice([[], ["master,server,worker"] * 4]),
            options={"staleness": draw.choice([0, 1, 3]), "snapshot_bytes": 1 << 20},
        )
        print(f"Seed {seed}: {shape}", flush=True)
        with laboratory(options.folder) as lab, audited(lab, shape, healthy=False) as rig:
            hail(rig, draw)
            rig.finish()


if __name__ == "__main__":
    main()
