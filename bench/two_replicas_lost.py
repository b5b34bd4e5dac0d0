#!/usr/bin/env python3
"""Measures the stall when two of a large shard's three machines fall silent at once.

Three servers hold a sparse matrix that a custom worker has filled. The worker then takes short
steps, and times them itself. Every machine is an agent on loopback, so all share one disk.
"""

import argparse
import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import BUILD, Etcd, wait_until  # noqa: E402
from machines import machines_of, send, temporary_lab  # noqa: E402

STEP_MEGABYTES = 10
SHAPES = {
    "adagrad": (5000, 250),
    "rowwise-adagrad": (100_000, 16),
}  # A step's rows, and their width.
WORKER = """
import sys, time, numpy, nightjar
task, filling, rounds = nightjar.join(), int(sys.argv[1]), int(sys.argv[3])
many, width = map(int, sys.argv[4:])
values = numpy.random.default_rng(1).random((many, width), numpy.float32)
with open(sys.argv[2], "a", buffering=1) as times:
    while True:
        began, rows = time.monotonic(), many if task.step < filling * rounds else 30
        keys = task.route(0, numpy.arange(rows) + task.step % filling * many)
        task.push(keys, values[:rows], int8=width == 16)
        ends = [nightjar.Position(0, task.step + i) for i in (0, 1)]
        task.wait_until_saved(task.commit(nightjar.StepSummary(*ends, rows=1)))
        if rows == 30:
            print(time.monotonic() - began, file=times)
            time.sleep(0.02)
"""


def measure(megabytes: int, rounds: int, rule: str, fault: str, ring: int) -> float:
    with temporary_lab() as lab:
        lab.env["PYTHONPATH"] = str(BUILD / "python")
        matrix = f'[[matrix]]\nname = "rows"\nwidth = {SHAPES[rule][1]}\nrule = "{rule}"\n'
        (lab.folder / "job.toml").write_text(matrix)
        times = lab.folder / "times"
        times.touch()
        store = Etcd(lab).url
        program = [sys.executable, "-c", WORKER, megabytes // STEP_MEGABYTES, times, rounds]
        lab.agent(store, "seat", *program, *SHAPES[rule], roles="master,worker")
        for index in range(5):
            lab.agent(store, f"machine-{index}", roles="server")
        job = lab.train(
            "job.toml", command="run", store=store, agents=6, servers=ring, workers=1, step_rows=1
        )

        def steps() -> list[float]:
            return [float(line) for line in times.read_text().split()]

        wait_until(lambda: len(steps()) > 200, "the matrix to fill")
        servers = job.wait_for_progress()["servers"]
        before = len(steps())
        pids = [server["pid"] for server in servers[: 2 if fault == "two-machines" else 1]]
        if fault in ("kill", "pause"):
            os.kill(pids[0], signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        else:
            send(machines_of(pids), signal.SIGSTOP)
        wait_until(lambda: len(steps()) > before + 20, "the job to go on")
        return max(steps()[before:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=1200, help="on each server")
    parser.add_argument("--rounds", type=int, default=1, help="pushes to each row, which add log")
    parser.add_argument("--rule", choices=SHAPES, default="adagrad")
    faults = ["two-machines", "machine", "kill", "pause"]
    parser.add_argument("--fault", choices=faults, default=faults[0], help="or a milder one")
    parser.add_argument("--servers", type=int, choices=[2, 3], default=3)
    options = parser.parse_args()
    stall = measure(options.megabytes, options.rounds, options.rule, options.fault, options.servers)
    print(f"stall: {stall:.2f} s, at a load of {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
