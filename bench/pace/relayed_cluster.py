"""The rig's machines: each has an agent in a namespace and a control group, behind a relay."""

import argparse
import contextlib
import itertools
import json
import os
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import BUILD, ROOT, Lab, flags, wait_until
from network import Network, ip

PROGRAMS = BUILD / "bench/pace"
JOIN_GROUP = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"']
SHOW_TICKS = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/stat && exec "$@"']


@contextlib.contextmanager
def control_groups(count: int) -> Iterator[list[Path]]:
    """Version 2 groups, which can be frozen. Their processes must be killed before the end."""
    find = ["findmnt", "--first-only", "--noheadings", "--types", "cgroup2", "--output", "TARGET"]
    root = subprocess.check_output(find, text=True).strip()
    groups = [Path(tempfile.mkdtemp(prefix="nightjar-pace-", dir=root)) for _ in range(count)]
    try:
        yield groups
    finally:
        wait_until(
            lambda: all("populated 0" in (group / "cgroup.events").read_text() for group in groups),
            "the machines' processes to end",
        )
        for group in groups:
            group.rmdir()


class RelayedCluster:
    """After the machines comes the hub, which has etcd, the master and the input's web server."""

    def __init__(self, lab: Lab, groups: list[Path], args: argparse.Namespace) -> None:
        self.lab, self.machines = lab, len(groups)
        self.addresses = [f"192.168.214.{index + 1}" for index in range(self.machines + 1)]
        self.hub = self.addresses[-1]
        self.store = f"etcd://{self.hub}:2379"
        self._groups = groups
        self._shows_steal = not args.hide_steal
        self._speeds = [1.0] * self.machines
        network = Network(lab, self.machines)
        self._prefixes = [*network.prefixes, []]
        costs = map(str, [args.relay_ns, args.delay_ms, args.flow_mb_s])
        self._relays = subprocess.Popen(
            [PROGRAMS / "pace_relays", *costs, *groups],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=lab.env,
            text=True,
            start_new_session=True,
        )
        self.relay_totals()  # The devices exist once it answers.
        for index, holder in enumerate([*network.holders, os.getpid()]):
            ip([], f"link set relay{index} netns {holder}")
            ip(
                self._prefixes[index],
                f"addr add {self.addresses[index]}/24 dev relay{index}",
                f"link set relay{index} mtu 60000 txqueuelen 10000 up",
            )

    def boot(self, storage: Path) -> str:
        """Starts everything but a job. Returns the URL of `storage`/files."""
        url = f"http://{self.hub}:2379"
        self.lab.start("etcd", *flags(listen_client_urls=url, advertise_client_urls=url))
        web = self.lab.start(ROOT / "deploy/storage.sh", storage, f"{self.hub}:8000")
        wait_until(lambda: (storage / "nginx.pid").exists() or not web.running(), "nginx")
        assert web.running(), web.output
        self.lab.agent(self.store, "hub", roles="master", host=self.hub)
        tick_files = [self.lab.folder / f"stat-{index}" for index in range(self.machines)]
        descriptors = [os.open(file, os.O_WRONLY | os.O_CREAT) for file in tick_files]
        threading.Thread(target=self._write_ticks, args=[descriptors], daemon=True).start()
        for index, group in enumerate(self._groups):
            options = flags(
                store=self.store,
                state=self.lab.folder / f"machine-{index}",
                host=self.addresses[index],
                roles="worker,server",
                cores=8,
                memory="32GiB",
            )
            agent = [PROGRAMS / "pace_nightjar", "agent", *options]
            ticks = [*SHOW_TICKS, tick_files[index]]
            self.lab.start(*self._prefixes[index], *JOIN_GROUP, group, *ticks, *agent)
        return f"http://{self.hub}:8000"

    def _write_ticks(self, descriptors: list[int]) -> None:
        """Each machine's /proc/stat. A frozen control group shows no steal of its own."""
        worked = [0] * self.machines
        for ticks in itertools.count(100, 100):
            for index, descriptor in enumerate(descriptors):
                worked[index] += round(100 * (self._speeds[index] if self._shows_steal else 1))
                line = f"cpu {worked[index]} 0 0 0 0 0 0 {ticks - worked[index]}\n"
                os.pwrite(descriptor, line.encode(), 0)
            time.sleep(0.125)

    def set_speeds(self, speeds: dict[int, float]) -> None:
        """By machine, the share of the time in which it runs. The others always run."""
        self._speeds = [speeds.get(index, 1.0) for index in range(self.machines)]
        self.relay_totals()

    def relay_totals(self) -> list[dict[str, Any]]:
        """For each machine and then the hub: see relays.cc."""
        assert self._relays.stdin and self._relays.stdout
        print(*self._speeds, file=self._relays.stdin, flush=True)
        return list(json.loads(self._relays.stdout.readline()))

    def port_owners(self, machine: int) -> dict[int, int]:
        """The process that has each open TCP port."""
        command = [*self._prefixes[machine], "ss", "--no-header", "-tanp"]
        lines = subprocess.check_output(command, text=True).splitlines()
        return {
            int(line.split()[3].rpartition(":")[2]): int(line.split("pid=")[1].split(",")[0])
            for line in lines
            if "pid=" in line
        }
