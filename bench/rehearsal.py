#!/usr/bin/env python3
"""Rehearses a night on one machine, unattended: with faults, and then without.

Each machine is an agent on loopback. A server's machine has a core to itself while cores last, and
the others share the rest. A killed machine is silent for ten seconds, and then boots again.
"""

import argparse
import json
import os
import sched
import shutil
import signal
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from fault_schedule import AIMED_FAULTS, draw_faults  # noqa: E402
from harness import NIGHTJAR, ROOT, Etcd, Job, Lab, flags, free_ports, parent_of  # noqa: E402
from machines import send, with_children  # noqa: E402

PAUSE_SECONDS = 40
BOOT_SECONDS = 10
NIGHT_LOG = ROOT / "bench/night_log.py"


class Machine:
    def __init__(self, lab: Lab, store: str, name: str, roles: str, cores: list[int]) -> None:
        self.lab, self.folder = lab, lab.folder / name
        options = flags(store=store, state=self.folder, roles=roles, cores=1)
        self._command = ["taskset", "-c", ",".join(map(str, cores)), NIGHTJAR, "agent", *options]
        self.agent = lab.start(*self._command)

    def send(self, number: int) -> None:
        if self.agent.running():
            send(with_children([self.agent.pid]), number)

    def resume(self) -> None:
        self.send(signal.SIGCONT)

    def reboot(self) -> None:
        self.agent.kill()
        self.agent = self.lab.start(*self._command)

    def destroy(self) -> None:
        self.agent.kill()
        shutil.rmtree(self.folder, ignore_errors=True)


class Night:
    def __init__(self, lab: Lab, args: argparse.Namespace) -> None:
        self.lab, self.args, self.store = lab, args, Etcd(lab).url
        cores = sorted(os.sched_getaffinity(0))
        servers = args.servers + 3
        own = cores[:servers] if 2 * servers <= len(cores) else []
        shared = cores[len(own) :]
        self.machines: dict[str, Machine] = {}
        for roles, count in {"master": 3, "server": servers, "worker": args.workers}.items():
            for index in range(count):
                pinned = [own[index]] if own and roles == "server" else shared
                name = f"{roles}-{index}"
                self.machines[name] = Machine(lab, self.store, name, roles, pinned)
        self.clock = sched.scheduler()

    def strike(self, kind: str, machine: Machine) -> None:
        print(f"  {kind} {machine.folder.name}", flush=True)
        machine.send(signal.SIGSTOP)
        endings: dict[str, tuple[int, Callable[[], None]]] = {
            "pause": (PAUSE_SECONDS, machine.resume),
            "kill": (BOOT_SECONDS, machine.reboot),
            "destroy": (BOOT_SECONDS, machine.destroy),
        }
        delay, ending = endings[kind]
        self.clock.enter(delay, 0, ending)

    def aim(self, status: dict[str, Any], kind: str, target: str) -> None:
        holders = {
            "the first server": status["servers"][:1],
            "the middle server": [status["servers"][self.args.servers // 2]],
            "the master": [status["master"]],
            "every fifth task": status["tasks"][::5],
        }[target]
        agents = {parent_of(holder["pid"]) for holder in holders if holder["pid"]}
        for machine in self.machines.values():
            if machine.agent.pid in agents:
                self.strike(kind, machine)

    def watch(self, job: Job, aimed: Sequence[tuple[float, str, str]]) -> None:
        status = job.status()
        if status and status["progress"] >= aimed[0][0]:
            self.aim(status, *aimed[0][1:])
            aimed = aimed[1:]
        if aimed:
            self.clock.enter(0.25, 0, self.watch, (job, aimed))

    def plan_faults(self, job: Job) -> None:
        hosts = [name for name in self.machines if not name.startswith("master")]
        for second, kind, name in draw_faults(hosts, self.args.seed, 3600, 30):
            self.clock.enter(second, 0, self.strike, (kind, self.machines[name]))
        self.watch(job, AIMED_FAULTS)

    def run(self, job_file: Path, front: str, faults: bool) -> None:
        args, began = self.args, time.monotonic()
        recorder = self.lab.start(NIGHT_LOG, "record", "--store", self.store)
        job = self.lab.train(
            job_file,
            store=self.store,
            out=f"http://{front}/models/{self.lab.folder.name}",
            agents=len(self.machines),
            matrices=20,
            **{
                key: vars(args)[key] for key in ("workers", "servers", "weights", "epochs", "model")
            },
        )
        if faults:
            self.plan_faults(job)
        while job.process.running():
            self.clock.run(blocking=False)
            time.sleep(0.05)
        print(f"launch to model {time.monotonic() - began:.0f} s", flush=True)
        assert job.process.wait() == 0 == recorder.wait(), job.process.output[-2000:]
        (args.folder / f"{self.lab.folder.name}.jsonl").write_text(recorder.output)


def finish(lab: Lab, *words: object) -> str:
    process = lab.start(*words)
    while process.running():
        time.sleep(0.1)
    assert process.wait() == 0, process.output
    return str(process.output)


def serve_logs(lab: Lab, args: argparse.Namespace) -> tuple[Path, str]:
    """Returns the job file, and the address that takes the model."""
    front, *hosts = (f"127.0.0.1:{port}" for port in free_ports(3))
    lab.start(ROOT / "deploy/storage.sh", "front", front, *hosts)
    night = ["--hosts", *hosts, "--rows", args.rows]
    for name, host in zip(("first", "second"), hosts, strict=True):
        lab.start(ROOT / "deploy/storage.sh", name, host)
        if not (lab.folder / name / "files/train").exists():
            share = flags(self=host, folder=f"{name}/files")
            finish(lab, ROOT / "deploy/night.py", "generate", *night, *share)
    lines = finish(lab, ROOT / "deploy/night.py", "job", *night).splitlines(keepends=True)
    scored = args.model != "count"
    job_file = lab.folder / "night.toml"
    job_file.write_text("".join(line for line in lines if scored or not line.startswith("eval")))
    return job_file, front


def open_lab(folder: Path) -> Lab:
    folder.mkdir(parents=True, exist_ok=True)
    lab = Lab(folder.resolve())
    lab.env["PATH"] = f"{Path(NIGHTJAR).parent}{os.pathsep}{lab.env['PATH']}"
    return lab


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the logs, which are kept, and the disks")
    parser.add_argument("--rows", type=int, default=150_000_000)
    parser.add_argument("--epochs", type=int, default=20)
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--servers", type=int, default=8)
    parser.add_argument("--weights", type=int, default=500_000_000)
    parser.add_argument("--model", choices=["lr", "count"], default="lr")
    parser.add_argument("--seed", type=int, default=7)
    args = parser.parse_args()
    storage = open_lab(args.folder / "storage")
    try:
        job_file, front = serve_logs(storage, args)
        for name in ("faulted", "calm"):
            lab = open_lab(args.folder / name)
            try:
                Night(lab, args).run(job_file, front, faults=name == "faulted")
            finally:
                lab.close()
            shutil.rmtree(lab.folder)
            record = (args.folder / f"{name}.jsonl").resolve()
            print(finish(storage, NIGHT_LOG, "report", record), end="")
            report = json.loads(
                (storage.folder / f"front/files/models/{name}/report.json").read_text()
            )
            touched = sum(int(part["rows"]) for part in report.pop("model")["parts"])
            print(report | {"weights_touched": touched}, flush=True)
    finally:
        storage.close()


if __name__ == "__main__":
    main()
