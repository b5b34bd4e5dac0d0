#!/usr/bin/env python3
"""What it costs a job when one server's disk, link or processor falls to a third of its speed.

That resource is first held to one rate on every server, so that it binds the job, whatever else
the host is doing. `link` and `processor` need root. Options that this script does not know go to
`train`. bench/slow_worker.py measures a slow worker.
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

sys.path[:0] = [
    str(Path(__file__).resolve().parents[1] / "tests" / name) for name in ("cluster", "audit")
]
from harness import BUILD, NIGHTJAR, Etcd, Job, Lab, flags, parent_of  # noqa: E402
from machines import Processor, processors, temporary_lab  # noqa: E402
from network import HUB, HubEtcd, Network, isolate  # noqa: E402

HEALTHY = {"disk": 9e6, "link": 9e6, "processor": 0.12}


class Machine:
    def __init__(
        self, lab: Lab, store: str, network: Network | None, processor: Processor | None, index: int
    ) -> None:
        self._processor = processor
        self._folder = lab.folder / f"machine-{index}"
        self._folder.mkdir()
        self._port = f"port{index}"
        self._inside = network.prefixes[index] if network else []
        disk = [f"LD_PRELOAD={BUILD}/libbad_disk.so", f"NIGHTJAR_BAD_DISK={self._folder}"]
        words = flags(store=store, state=self._folder / "state", roles="server", cores=1)
        self.agent = lab.start(*self._inside, "env", *disk, NIGHTJAR, "agent", *words)
        if processor:
            processor.run(self.agent.pid)

    def limit(self, resource: str, rate: float) -> None:
        if self._processor:
            self._processor.limit(rate)
        if resource == "disk":
            (self._folder / "bytes-per-second").write_text(str(rate))
        if resource == "link":
            bucket = f"root tbf rate {rate:.0f}bps burst 128k latency 50ms".split()
            for prefix, device in (([], self._port), (self._inside, "eth0")):
                subprocess.run(
                    [*prefix, "tc", "qdisc", "replace", "dev", device, *bucket], check=True
                )


def rows_per_second(job: Job, seconds: float) -> float:
    def fresh() -> tuple[float, float]:
        """Taken as the count changes, so that it belongs to this moment."""
        rows = job.wait_for(bool)["rows_trained"]
        return job.wait_for(lambda now: now["rows_trained"] > rows)[
            "rows_trained"
        ], time.monotonic()

    rows, began = fresh()
    time.sleep(seconds)
    more, ended = fresh()
    return (more - rows) / (ended - began)


def measure(lab: Lab, args: argparse.Namespace, extra: list[str], cpus: list[Processor]) -> None:
    count = args.servers + args.spares
    network = Network(lab, count) if args.resource == "link" else None
    store = (HubEtcd if network else Etcd)(lab).url
    machines = [
        Machine(lab, store, network, cpus[index] if cpus else None, index) for index in range(count)
    ]
    time.sleep(3)  # The agents measure their machines, all alike.
    for machine in machines:
        machine.limit(args.resource, args.rate)
    host = HUB if network else "127.0.0.1"
    lab.agent(store, "hub", roles="master,worker", cores=args.workers + 1, host=host)
    shape = {"workers": args.workers, "servers": args.servers, "weights": args.weights}
    job = lab.train(
        *extra,
        store=store,
        agents=count + 1,
        data=args.data.resolve(),
        format="criteo",
        epochs=args.epochs,
        **shape,
    )
    job.wait_for_progress()
    time.sleep(5)
    usual = rows_per_second(job, args.seconds)

    pid = job.wait_for(bool)["servers"][1]["pid"]
    victim = next(machine for machine in machines if machine.agent.pid == parent_of(pid))
    for machine in machines if args.all else [victim]:
        machine.limit(args.resource, args.rate / args.slowdown)
    began, began_at = time.monotonic(), job.wait_for(bool)["seconds"]
    time.sleep(1)
    early = rows_per_second(job, 3)
    print(f"sets the pace: {job.wait_for(bool).get('pace_setter')}")
    time.sleep(max(0, began + args.settled - time.monotonic()))
    print(f"short of copies after {args.settled} s: {job.wait_for(bool).get('short_shards')}")
    settled = rows_per_second(job, args.seconds)
    for old in job.wait_for(bool)["timeline"]:
        print(f"after {old['seconds'] - began_at:.1f} s:", old["role"], old["id"], old["detail"])
    print(f"{usual:.0f} rows/s; costs {1 - early / usual:.1%} at first,", end=" ")
    print(f"and {1 - settled / usual:.1%} from {args.settled} s on")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("data", type=Path, help="Criteo-layout logs, read over and over")
    parser.add_argument("resource", choices=["disk", "link", "processor"])
    parser.add_argument("--rate", type=float, help="bytes a second, or cores, of a healthy one")
    parser.add_argument("--epochs", type=int, default=100_000, help="a few make tasks take turns")
    parser.add_argument("--slowdown", type=float, default=3)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--weights", type=int, default=1 << 20)
    parser.add_argument("--all", action="store_true", help="slow every machine: nobody should move")
    parser.add_argument("--seconds", type=float, default=15, help="of each measurement")
    parser.add_argument("--settled", type=float, default=20, help="from so long after the fault")
    parser.add_argument("--scratch", type=Path, help="for the servers' disks")
    args, extra = parser.parse_known_args()
    args.rate = args.rate or HEALTHY[args.resource]
    if args.resource == "link":
        isolate()
    count = args.servers + args.spares if args.resource == "processor" else 0
    with processors(count) as cpus, temporary_lab(args.scratch) as lab:
        measure(lab, args, extra, cpus)


if __name__ == "__main__":
    main()
