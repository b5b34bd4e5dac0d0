#!/usr/bin/env python3
"""Measures the training that a job loses when one of its saturated one-core servers is destroyed.

Each server has a core, an agent and a network namespace. Its traffic crosses a tunnel (socat) on
that same core, as on small virtual machines. Run it as root, under `unshare --net`.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import NIGHTJAR, Etcd, Job, Lab, Status, flags, wait_until  # noqa: E402
from machines import temporary_lab  # noqa: E402

HUB = "10.0.0.1"
MTU = 9000


def ip(*commands: str, prefix: tuple[str, ...] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands).encode(), check=True)


class Machine:
    def __init__(self, lab: Lab, store: str, number: int, core: int) -> None:
        self.host, self.core, self.folder = f"10.0.1.{number}", core, lab.folder / f"m{number}"
        pin = ("taskset", "-c", str(core))
        near, far = f"near{number}", f"far{number}"
        ends = [f"TUN,tun-name={name},iff-no-pi,iff-up" for name in (near, far)]
        self._tunnel = lab.start(*pin, "socat", "-b", MTU, *ends)
        holder = lab.start("unshare", "--net", "sleep", "infinity")
        time.sleep(0.2)
        inside = ("nsenter", f"--net=/proc/{holder.pid}/ns/net")
        up = f"mtu {MTU} txqueuelen 10000 up"
        self._tunnel.signal(signal.SIGSTOP)  # It would fail to write while an end is down.
        ip(
            f"link set {far} netns {holder.pid}",
            f"link set {near} {up}",
            f"route add {self.host} dev {near}",
        )
        ip(
            "link set lo up",
            f"link set {far} {up}",
            f"address add {self.host} dev {far}",
            f"route add default dev {far}",
            prefix=inside,
        )
        self._tunnel.signal(signal.SIGCONT)
        words = flags(store=store, state=self.folder, host=self.host, roles="server", cores=1)
        self._start_agent = lambda: lab.start(*pin, *inside, NIGHTJAR, "agent", *words)
        self.start()

    def start(self) -> None:
        self._agent = self._start_agent()

    def kill(self) -> None:
        self._agent.kill()  # Its server ends with it, and peers see the connections close.


def start_store(lab: Lab) -> str:
    """The harness's etcd, which listens on loopback, as the servers' namespaces can reach it."""
    address = Etcd(lab).url.removeprefix("etcd://")
    lab.start("socat", f"TCP-LISTEN:2379,bind={HUB},fork,nodelay", f"TCP:{address},nodelay")
    return f"etcd://{HUB}:2379"


def rate(job: Job, seconds: float) -> tuple[float, Status]:
    first = job.wait_for(bool)
    time.sleep(seconds)
    last = job.wait_for(bool)
    rows = last["rows_trained"] - first["rows_trained"]
    return rows / (last["seconds"] - first["seconds"]), last


def follow_recovery(job: Job, before: Status, server: int) -> tuple[float, float]:
    """Seconds until the successor leads its shard, and until every shard has all its copies."""
    start, led = time.monotonic(), None
    while True:
        time.sleep(0.25)
        status = job.wait_for(bool)
        shard = status["shards"][server]
        if shard["epoch"] > before["shards"][server]["epoch"] and shard["primary"] == server:
            led = led or time.monotonic() - start
            if status["degraded_shards"] == 0:
                return led, time.monotonic() - start


def measure(lab: Lab, args: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[args.servers + 1 :])
    store = start_store(lab)
    machines = [Machine(lab, store, n + 1, cores[n]) for n in range(args.servers)]
    lab.agent(store, "hub", roles="master,worker", cores=args.workers + 1, host=HUB)
    job = lab.train(
        store=store,
        agents=args.servers + 1,
        data=args.data.resolve(),
        format="criteo",
        epochs=1000,
        workers=args.workers,
        servers=args.servers,
        weights=62_500_000 * args.servers,
        matrices=20,
        step_rows=args.step_rows,
    )
    job.wait_for_progress()
    wait_until(lambda: len(list(lab.folder.rglob("*.snapshot"))) >= 3 * args.servers, "snapshots")
    usual, _ = rate(job, args.calm)
    free_core = cores[args.servers]
    for loss in range(args.losses):
        if not args.away:
            machines.append(Machine(lab, store, len(machines) + 1, free_core))
        time.sleep(1)
        before, server = job.wait_for(bool), loss % args.servers
        victim = next(m for m in machines if m.host == before["servers"][server]["host"])
        victim.kill()
        if args.away:
            time.sleep(args.away)
            victim.start()
        free_core = victim.core
        led, whole = follow_recovery(job, before, server)
        _, after = rate(job, 2)
        if not args.away:
            shutil.rmtree(victim.folder)
        earlier, (usual, _) = usual, rate(job, args.calm)
        rows, speed = after["rows_trained"] - before["rows_trained"], (earlier + usual) / 2
        lost = after["seconds"] - before["seconds"] - rows / speed
        print(
            f"{speed / 1e6:.2f}M rows/s; leads after {led:.1f} s, whole after {whole:.1f} s;",
            f"lost {lost * speed / 1e6:.1f}M rows, or {lost:.1f} s; load {os.getloadavg()[0]:.0f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="Criteo-layout logs, read over and over")
    parser.add_argument("--scratch", type=Path, help="for the servers' disks")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--workers", type=int, default=200)
    parser.add_argument("--step-rows", type=int, default=300)
    parser.add_argument("--losses", type=int, default=3)
    parser.add_argument("--calm", type=float, default=8, help="seconds that give the usual rate")
    parser.add_argument("--away", type=float, help="no spare: it is back, with its disk, so late")
    args = parser.parse_args()
    if len(Path("/proc/net/dev").read_text().splitlines()) > 3:
        sys.exit("run this under `unshare --net`: it changes addresses and routes")
    ip("link set lo up", f"address add {HUB} dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    with temporary_lab(args.scratch) as lab:
        measure(lab, args)


if __name__ == "__main__":
    main()
