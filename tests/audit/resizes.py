#!/usr/bin/python3
"""Resizes busy jobs of the built-in models on agents with etcd, with a fault in each resize.

count   Every row has values of its own, and each must have been counted once.
tracers The same for `lr`, whose weights show how often each row was trained.
warm    The same, from a model of another night that had another number of servers.
others  The totals must be those of an undisturbed job. Both held-out losses are printed.
"""

import argparse
import sys
import time
from random import Random

from rig import Shape, add_folder_option, laboratory  # isort: skip
from chain import empty_ring
from deep import DEEP_FAULTS, DeepJobs
from drive import strike
from faults import machine_with
from harness import BUILD, NIGHTJAR, ROOT, Process, Status
from tracers import Tracers

TORCH = ROOT / ".tools/torch/bin/python"
MACHINES = ["server"] * 5 + ["master,worker"] * 2
FAULTS = ["calm", "kill-master", "kill-server", "kill-task", "pause-server", "empty-disk"]
FAULTS += ["pause-master", "ring", "command"]
LOGS = {  # For each model: what `generate` makes, and how it is read.
    "lr": ("clicks", {"format": "criteo"}),
    "mf": ("ratings", {"format": "ratings", "epochs": 2}),
    "deep": ("users", {"format": "csv", "label": "click"}),
    "module": ("clicks", {"format": "criteo"}),
}
STEPS = 4000  # Of each of the two workers.
WRITE_SECONDS = 0.05


class Resizes(DeepJobs):
    words: tuple = ()

    def submit(self) -> None:
        self.job = self.lab.train(*self.words, **self.options)

    def ask(self, servers: int) -> Process:
        old = self.poller.latest["job"]
        command = self.lab.start(NIGHTJAR, "resize", "--servers", servers, *self.job.where)
        self.wait(lambda status: status["resize"] or status["job"] != old)
        return command

    def resize(self, servers: int, fault: str, draw: Random) -> None:
        began, old = time.time(), self.poller.latest
        self.say(f"to {servers} servers at {old['rows_trained']} rows, with {fault}")
        command = self.ask(servers)
        time.sleep(draw.choice([0, 0.5, 2]) * draw.random())
        now = self.poller.latest
        self.say(f"job {now['job']} is {now['state']}: {now['explanation']}")
        if fault == "command":
            command.kill()
        elif fault == "ring":
            ring = [now["servers"][server] for server in draw.choice(now["shards"])["in_sync"]]
            list(empty_ring(self, [*{machine_with(self, server) for server in ring}]))
        elif fault != "calm":
            strike(self, [fault], 2, draw, DEEP_FAULTS)
        self.wait(lambda status: len(status["shards"]) == servers and status["rows_trained"])
        self.say(f"after {time.time() - began:.1f} s: {command.wait()}, {command.output.strip()}")
        assert fault == "command" or command.wait() == 0, command.output
        self.recover()

    def run(self, faults: list[str], draw: Random, rows: int, **options) -> Status:
        self.jobs += 1
        self.options = {"out": f"model-{self.jobs}", "servers": 3, "workers": 2, "staleness": 1}
        self.options |= {"step_rows": rows // STEPS // 2, "agents": len(self.machines)}
        self.options |= self.etcd.options | options
        self.pace(WRITE_SECONDS if faults else 0)
        self.submit()
        self.start_recording(self.lab.folder / f"records-{self.jobs}", resumes=True)
        sizes = [3]
        for done, fault in enumerate(faults):
            self.pace(0)
            due = rows * 0.5 * (done + 1) / len(faults)
            self.wait(lambda now, due=due: now["state"] == "running" and now["rows_trained"] > due)
            self.pace(WRITE_SECONDS)
            sizes.append(draw.choice([count for count in (3, 4, 5, 7, 8) if count != sizes[-1]]))
            self.resize(sizes[-1], fault, draw)
        self.pace(0)
        report = self.job.finish()
        self.end_recording()
        chain = [entry for entry in report["continuations"] if entry["resized"]]
        assert [entry["resized"]["to"] for entry in chain] == sizes[1:], report["continuations"]
        assert not any(entry["rows_trained_again"] for entry in chain), chain
        assert len(report["continuations"]) - len(chain) <= faults.count("ring")
        assert report["rows_trained"] == rows, report["rows_trained"]
        assert not list(self.job.out.glob("parts/*-save*"))
        return report

    def trace(self, check: str, faults: list[str], draw: Random, rows: int) -> None:
        sys.path.append(str(BUILD / "python"))
        import nightjar

        tracers = Tracers(rows, "count" if check == "count" else "lr", nights=2)
        nights, options = [0, 2] if check == "warm" else [0], tracers.options() | {"accept": "all"}
        for night in nights:
            tracers.write(night, data := self.lab.folder / f"{check}-{night}")
            if night == nights[-1]:
                self.run(faults, draw, rows, data=data, **options)
            else:
                self.run([], draw, rows, data=data, servers=6, **options)
                options["init"] = self.job.out
        assert not (found := list(tracers.violations(nightjar.load(self.job.out), nights))), found
        print(f"each of {rows} rows was trained once")

    def compare(self, model: str, faults: list[str], draw: Random, rows: int) -> None:
        kind, options = LOGS[model]
        self.lab.run("generate", kind, "--out", model, "--rows", rows, "--test-rows", rows // 5)
        folder = self.lab.folder / model
        options = options | {"data": folder / "train", "eval": folder / "test", "accept": "all"}
        if model == "module":
            self.words = (ROOT / "examples/torch_clicks.toml", "--", TORCH, "torch_clicks.py")
            options |= {"command": "run", "code": ROOT / "examples", "param": "width=8"}
        else:
            options["model"] = model
        rows *= options.get("epochs", 1)
        reports = [self.run(some, draw, rows, **options) for some in (faults, [], [])]
        self.words = ()
        losses = [report["eval"]["rmse" if model == "mf" else "logloss"] for report in reports]
        print("resized {:.6f}, undisturbed {:.6f} and {:.6f}".format(*losses))
        assert reports[0].get("clicks") == reports[1].get("clicks")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("checks", nargs="+", choices=["count", "tracers", "warm", *LOGS])
    parser.add_argument("--faults", nargs="+", choices=FAULTS, help="a resize for each (any four)")
    parser.add_argument("--rows", type=int, default=400_000, help="(400000)")
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    add_folder_option(parser)
    options = parser.parse_args()
    with laboratory(options.folder) as lab:
        lab.env |= {"PYTHONPATH": str(BUILD / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
        shape = Shape(machines=MACHINES, bad_disks=True, agent_options={"allow_code": True})
        jobs = Resizes(lab, shape, [], rounds=0, step_rows=0)
        for seed, check in enumerate(options.checks, options.seed):
            print(f"Seed {seed}: {check}", flush=True)
            draw = Random(seed)
            audit = jobs.compare if check in LOGS else jobs.trace
            audit(check, options.faults or draw.sample(FAULTS, 4), draw, options.rows)


if __name__ == "__main__":
    main()
