#!/usr/bin/env python3
"""How soon a small job starts beside a night that fills the cluster, and what the night loses.

Each agent is pinned to one of this process's cores, in turn.
"""

import argparse
import os
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from audit import CountedInput  # noqa: E402
from harness import NIGHTJAR, Etcd, Job, Lab, flags, wait_until  # noqa: E402
from machines import temporary_lab  # noqa: E402


def start(lab: Lab, **options: object) -> Job:
    job = lab.train(command="train", **options)

    def announced() -> re.Match[str] | None:
        assert job.process.running(), job.process.output
        return re.search(r"Starting job (\w+)", job.process.output)

    job.where.append(wait_until(announced, "the submission")[1])
    return job


def measure(lab: Lab, args: argparse.Namespace) -> None:
    store = Etcd(lab).url
    cores = sorted(os.sched_getaffinity(0))
    (lab.folder / "shared-secret").write_text("the same for every agent here")
    for index in range(args.machines):
        words = flags(store=store, state=lab.folder / f"machine-{index}", cores=1)
        lab.start("taskset", "-c", cores[index % len(cores)], NIGHTJAR, "agent", *words)
    night = start(
        lab,
        store=store,
        agents=args.machines,
        out="night",
        data=args.data.resolve() / "train",
        eval=args.data.resolve() / "test",
        format="criteo",
        model=args.model,
        epochs=100,
        workers=f"1..{args.machines}",
        servers=args.servers,
    )
    night.wait_for_progress()
    time.sleep(args.warm_up)
    small = CountedInput(lab.folder / "small", rows=20_000)
    for run in range(args.runs):
        before = night.wait_for_progress()
        began = time.monotonic()
        job = start(lab, **small.options(store=store, out=f"small-{run}", workers=1, step_rows=20))
        wait_until(lambda it=job: (it.status() or {}).get("rows_trained"), "a saved step")  # type: ignore[misc]
        took = time.monotonic() - began
        small.check(job)
        time.sleep(args.warm_up)  # The night takes its machines back.
        after = night.wait_for_progress()
        moves = [f"{e['role']} {e['cause']}" for e in after["timeline"][len(before["timeline"]) :]]
        print(
            f"first saved step after {took:.1f} s; the night's longest stall so far is "
            f"{after['longest_stall_seconds']:.1f} s; {moves}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="from `nightjar generate ads`")
    parser.add_argument("--model", default="deep")
    parser.add_argument("--machines", type=int, default=9)
    parser.add_argument("--servers", type=int, default=9, help="fewer leave machines without any")
    parser.add_argument("--warm-up", type=float, default=15, help="seconds")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    with temporary_lab() as lab:
        measure(lab, args)


if __name__ == "__main__":
    main()
