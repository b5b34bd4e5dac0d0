#!/usr/bin/env python3
"""Measures what a crowd of agents asks of one etcd member, and how fast it replaces a master.

The member is held to one core. A small job runs first, so that its record understates the crowd.
"""

import argparse
import os
import signal
import sys
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import Etcd, wait_until  # noqa: E402
from machines import machines_of, send, temporary_lab  # noqa: E402


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def requests(etcd: Etcd) -> float:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(etcd.url.replace("etcd", "http") + "/metrics") as reply:
        lines = reply.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("grpc_server_started"))


def report_load(etcd: Etcd, phase: str, seconds: float = 15) -> None:
    pid = etcd.members[0].pid
    calls, cpu = requests(etcd), cpu_seconds(pid)
    time.sleep(seconds)
    calls, cpu = requests(etcd) - calls, cpu_seconds(pid) - cpu
    print(
        f"{phase}: {calls / seconds:.0f} requests a second, {cpu / seconds:.2f} cores", flush=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=870)
    parser.add_argument("--losses", type=int, default=3, help="of the master's machine")
    options = parser.parse_args()
    with temporary_lab() as lab:
        lab.env["GOMAXPROCS"] = "1"
        etcd = Etcd(lab)
        lab.run("generate", "clicks", "--out", "logs", "--rows", 100_000)
        job = {"store": etcd.url, "data": "logs/train", "format": "criteo", "step_rows": 16}
        for index in range(6):
            lab.agent(etcd.url, f"server-{index}", roles="server", spares=0)
        lab.agent(etcd.url, "first", roles="master,worker", spares=0)
        lab.train(**job | {"step_rows": None}, agents=7, servers=3, workers=1).finish()
        for index in range(options.agents - 7):
            lab.agent(etcd.url, f"agent-{index}", roles="master,worker", spares=0)
            time.sleep(0.02)
        time.sleep(5)
        report_load(etcd, "idle")

        start = time.monotonic()
        long = lab.train(
            **job, agents=options.agents, servers=3, workers=2, epochs=1000, out="long"
        )
        status = long.wait_for(
            lambda status: status["state"] == "running" and status["rows_trained"]
        )
        attempt = status["master"]["attempt"]
        print(f"first row after {time.monotonic() - start:.1f} s, under master {attempt}")
        for _ in range(options.losses):
            report_load(etcd, "training")
            status = wait_until(long.status, "a status")
            start = time.monotonic()
            send(machines_of([status["master"]["pid"]]), signal.SIGKILL)
            status = wait_until(long.status, "the next master")
            print(f"master {status['master']['attempt']} after {time.monotonic() - start:.1f} s")


if __name__ == "__main__":
    main()
