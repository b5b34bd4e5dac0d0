"""A cluster whose etcd and agents each have a network stack of their own, which can be cut off."""

import pathlib
import signal
import subprocess

from .answers import ask_status, steps_of
from .loopback import await_etcd, etcd_command
from .places import NIGHTJAR
from .processes import ENV, call, signal_all, until


def family(pid):
    """The process and all its descendants."""
    found = [pid]
    for each in found:
        try:
            for listing in pathlib.Path(f"/proc/{each}/task").glob("*/children"):
                found += map(int, listing.read_text().split())
        except OSError:
            pass
    return found


class Box:
    def __init__(self, machines, name, number):
        self.machines, self.name, self.number, self.ip = machines, name, number, f"10.55.0.{number}"
        self.state, self.child, self.words, self.env, self.dropped = (
            machines.folder / name,
            None,
            None,
            {},
            [],
        )
        self.inside = ["nsenter", f"--net=/run/netns/{name}"]

        def mac(n):
            return f"06:00:00:00:77:{n:02x}"

        call(
            "ip",
            "-b",
            "-",
            text=f"netns add {name}\nlink add p{number} type veth peer name eth0 netns {name}\nlink set p{number} master hub up\n"
            f"neigh add {self.ip} lladdr {mac(number)} dev hub nud permanent\n",
        )
        known = "".join(
            f"neigh add 10.55.0.{n} lladdr {mac(n)} dev eth0 nud permanent\n"
            for n in range(1, machines.size + 2)
            if n != number
        )
        call(
            *self.inside,
            "ip",
            "-b",
            "-",
            text=f"link set lo up\nlink set eth0 address {mac(number)} up\naddr add {self.ip}/24 dev eth0\n{known}",
        )

    def running(self):
        return self.child is not None and self.child.poll() is None

    def boot(self):
        if not self.running():
            with open(self.machines.folder / f"{self.name}.out", "a") as out:
                self.child = subprocess.Popen(
                    self.inside + [str(w) for w in self.words],
                    env={**self.machines.env, "BOX": self.name, **self.env},
                    stdout=out,
                    stderr=out,
                )

    def pids(self):
        return family(self.child.pid) if self.running() else []

    def crash(self):
        pids = self.pids()
        signal_all(pids, signal.SIGSTOP)
        signal_all(pids, signal.SIGKILL)
        if pids:
            self.child.wait()

    def refilter(self):
        ips = ", ".join(sorted({box.ip for box in self.dropped}))
        rule = f"ip saddr {{ {ips} }} drop;" if ips else ""
        call(
            *self.inside,
            "nft",
            "-f",
            "-",
            text=f"flush ruleset\ntable ip f {{ chain i {{ type filter hook input priority 0; {rule} }}; }}\n",
        )


class Machines:
    def __init__(
        self,
        folder,
        roles,
        worker=(),
        etcds=1,
        agent_options=("--cores", 4),
        agent_env=None,
        boot=True,
    ):
        self.folder, self.env, self.size = folder, dict(ENV), len(roles) + etcds
        (folder / "etcd").mkdir()
        call("mount", "-t", "tmpfs", "run", "/run")
        call("mount", "-t", "tmpfs", "etcd", folder / "etcd")
        call(
            "ip",
            "-b",
            "-",
            text="link add hub address 06:00:00:00:77:01 type bridge\naddr add 10.55.0.1/24 dev hub\nlink set hub up\n",
        )
        self.etcds = [Box(self, f"etcd{i}", 2 + i) for i in range(etcds)]
        self.boxes = [Box(self, f"box{i}", 2 + etcds + i) for i in range(len(roles))]
        self.store = "etcd://" + ",".join(f"{box.ip}:2379" for box in self.etcds)
        peers = ",".join(f"{box.name}=http://{box.ip}:2380" for box in self.etcds)
        for box in self.etcds:
            addresses = f"{box.ip}:2379", f"{box.ip}:2380"
            box.words = etcd_command(box.name, f"{folder}/etcd/{box.name}", *addresses, peers)
            box.boot()
        await_etcd(f"{self.etcds[0].ip}:2379")
        for box, role in zip(self.boxes, roles, strict=False):
            box.role, box.env = role, dict(agent_env or {})
            box.words = [
                NIGHTJAR,
                "agent",
                "--store",
                self.store,
                "--state",
                box.state,
                "--host",
                box.ip,
                "--roles",
                role,
                *agent_options,
                *(["--", *worker] if worker else []),
            ]
            if boot:
                box.boot()

    def box_at(self, host):
        return next((box for box in self.boxes if box.ip == host), None)

    def crash(self, boxes):
        """All at one moment, as in a power cut."""
        signal_all([pid for box in boxes for pid in box.pids()], signal.SIGSTOP)
        for box in boxes:
            box.crash()

    def await_steps(self, steps):
        """Returns the status once every task has taken so many."""

        def is_there():
            now = self.status()
            return now and now["tasks"] and min(steps_of(now)) >= steps and now

        return until(is_there, 60, "the job's first steps", every=0.2)

    def cut(self, pairs):
        """Drops the packets from each pair's first box to its second. Returns the function that mends it."""
        pairs = [(a, b) for a, b in pairs if a is not b]

        def change(act):
            for a, b in pairs:
                act(b.dropped, a)
            for box in {b for _, b in pairs}:
                box.refilter()

        change(list.append)
        return lambda: change(list.remove)

    def start(self, *words, log="train.out"):
        with open(self.folder / log, "a") as out:
            return subprocess.Popen(
                [NIGHTJAR, *map(str, words), "--store", self.store],
                env=self.env,
                stdout=out,
                stderr=out,
            )

    def status(self, box=None):
        return ask_status(self.env, "--store", self.store, inside=box.inside if box else [])
