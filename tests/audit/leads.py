#!/usr/bin/python3
"""Makes leads move under a busy job with save points, and strikes each hand-over with a fault.

Each machine has a /proc/stat of its own, which needs root. In a round, the one of a primary's
machine shows that its neighbours steal most of its time. At the end a shard is lost, so the model
rests on a save point.
"""

import argparse
import itertools
import os
import threading
import time
from pathlib import Path
from random import Random

from rig import Rig, Shape, add_folder_option, laboratory  # isort: skip
from chain import lose_shard, note_publication
from chain_checks import Chain, broken, describe
from drive import play_round
from faults import PROCESSES, machine_with
from history import parse_dump

MACHINES = ["server"] * 8 + ["master", "worker"] * 2
WAIT = 30  # --give-up-after, in seconds.
FAULTS = sorted(PROCESSES.keys() - {"kill-everything"})


def write_ticks(files: list[Path], robbed: set[int]) -> None:
    descriptors = [os.open(file, os.O_WRONLY) for file in files]
    worked = [0] * len(files)
    for ticks in itertools.count(100, 100):
        for index, descriptor in enumerate(descriptors):
            worked[index] += 3 if index in robbed else 100
            line = f"cpu {worked[index]} 0 0 0 0 0 0 {ticks - worked[index]}\n"
            os.pwrite(descriptor, line.encode(), 0)
        time.sleep(0.125)


def move_a_lead(rig: Rig, shard: int, robbed: set[int], draw: Random) -> None:
    status, began = rig.recover(), time.time()
    primary = status["shards"][shard]["primary"]
    robbed.add(machine_with(rig, status["servers"][primary]).index)
    with rig.calm():
        rig.wait_for(lambda now: now["shards"][shard]["primary"] != primary, "a hand-over")
    rig.say(f"server {primary} gave up shard {shard} after {time.time() - began:.1f} s")
    play_round(rig, [draw.choice(FAULTS)], 2, draw)
    robbed.clear()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    add_folder_option(parser)
    options = parser.parse_args()
    draw = Random(options.seed)
    job = {"staleness": draw.choice([0, 1, 3]), "seed": options.seed}
    print(f"Seed {options.seed}: {job}", flush=True)
    job |= {"save_every": "1s", "give_up_after": f"{WAIT}s"}
    with laboratory(options.folder) as lab:
        files = [lab.folder / f"ticks-{index}" for index in range(len(MACHINES))]
        for file in files:
            file.touch()
        robbed: set[int] = set()
        threading.Thread(target=write_ticks, args=(files, robbed), daemon=True).start()
        shape = Shape(servers=8, gradients=True, machines=MACHINES, tick_files=files, options=job)
        shape.salted = True
        rig = Rig(lab, shape)
        # A server that has given up a lead takes none for minutes, so each ring has one round.
        for shard in draw.sample(range(0, shape.servers, 2), shape.servers // 2):
            move_a_lead(rig, shard, robbed, draw)
        lose_shard(rig, "empty", WAIT, draw, companions=False)
        rig.finish()
        note_publication(rig)
        chain = Chain(rig.end_recording(), parse_dump(lab.run("dump", "model").stdout))
        print(describe(chain), flush=True)
        assert not (found := broken(chain)), found
        print("Every promise was kept.")


if __name__ == "__main__":
    main()
