#!/usr/bin/python3
"""Replaces every machine of a busy job by a new one, in batches, and checks the job's history.

Each batch's new machines join first. The old ones then get SIGTERM, or are killed without notice,
and never return. The next batch follows once every shard has its replicas again. A batch that is
killed may take a shard with it, so the history is checked as a chain of jobs.
"""

import argparse
import time
from random import Random
from signal import SIGKILL, SIGTERM

from rig import Machine, Rig, Shape, add_folder_option, add_gradients_option, laboratory  # isort: skip
from chain import await_continuation, note_publication
from chain_checks import Chain, broken, describe
from faults import indexes, machine_with
from history import parse_dump

ROLES = "master,server,worker"
WAIT = 10  # --give-up-after, in seconds.


def loses_a_shard(rig: Rig, leaving: list[Machine]) -> bool:
    status = rig.poller.latest
    rings = [[status["servers"][id] for id in shard["in_sync"]] for shard in status["shards"]]
    return any(all(machine_with(rig, server) in leaving for server in ring) for ring in rings)


def replace(rig: Rig, leaving: list[Machine], notice: bool) -> None:
    first = rig.machines[-1].index + 1
    rig.machines += [Machine(rig, first + count, ROLES) for count in range(len(leaving))]
    old, began = rig.recover(), time.time()
    is_loss = not notice and loses_a_shard(rig, leaving)
    rig.say(f"{indexes(leaving)} {'get notice' if notice else 'are killed'}")
    if notice:
        rig.signal(SIGTERM, *(machine.agent.pid for machine in leaving))
    else:
        rig.signal(SIGKILL, *(pid for machine in leaving for pid in machine.processes()))
    rig.machines = [machine for machine in rig.machines if machine not in leaving]
    if is_loss:
        rig.record.add("loss", job=old["job"], how="kill", wait=WAIT, t=began, lasted=0)
        await_continuation(rig, old)
    with rig.calm():
        codes = [machine.agent.wait() for machine in leaving]
        gone = time.time() - began
        rig.recover()
    rig.say(f"they were gone in {gone:.1f} s, and the job whole in {time.time() - began:.1f} s")
    assert not (notice and any(codes)), [machine.agent.output[-300:] for machine in leaving]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("batches", nargs="+", type=int, help="a turnover for each, of that size")
    parser.add_argument("--notice", action="store_true", help="send SIGTERM, not SIGKILL")
    parser.add_argument("--machines", type=int, default=6, help="(6)")
    parser.add_argument("--servers", type=int, default=6, help="(6)")
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--sparse", action="store_true", help="load a sparse matrix of wide rows")
    add_gradients_option(parser)
    add_folder_option(parser)
    options = parser.parse_args()
    draw = Random(options.seed)
    job = {"staleness": draw.choice([0, 1, 3]), "seed": options.seed}
    print(f"Seed {options.seed}: {job}", flush=True)
    shape = Shape(
        workers=4,
        servers=options.servers,
        seconds=60 * len(options.batches),
        machines=[ROLES] * options.machines,
        gradients=options.gradients,
        sparse=options.sparse,
        salted=True,
        options=job | {"give_up_after": f"{WAIT}s", "save_every": "2s"},
    )
    with laboratory(options.folder) as lab:
        rig = Rig(lab, shape)
        rig.wait_for(lambda status: status["save_point"], "a save point")
        for size in options.batches:
            old = draw.sample(rig.machines, len(rig.machines))
            for first in range(0, len(old), size):
                replace(rig, old[first : first + size], options.notice)
        rig.finish()
        note_publication(rig)
        logs = lab.folder.glob("machine-*/logs/*/*.log")
        assert not [log for log in logs if b"invariant broken" in log.read_bytes()]
        chain = Chain(rig.end_recording(), parse_dump(lab.run("dump", "model").stdout))
        print(describe(chain), flush=True)
        assert not (found := broken(chain)), found
        print("Every promise was kept.")


if __name__ == "__main__":
    main()
