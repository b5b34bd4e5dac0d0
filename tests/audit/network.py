"""A private network: a bridge in this process's own namespace, and a namespace for each machine."""

import os
import subprocess
import sys
from pathlib import Path

from harness import Lab, wait_until

HUB = "192.168.213.254"  # etcd and the commands.
INSIDE = "NIGHTJAR_AUDIT_UNSHARED"
UNSHARE = ["unshare", "--net", "--mount"]


def can_isolate() -> bool:
    return subprocess.run([*UNSHARE, "true"], capture_output=True).returncode == 0


def isolate() -> None:
    """Restarts this program with a network and mounts of its own, which vanish with it."""
    if INSIDE not in os.environ:
        os.execvpe(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    ip([], "link set lo up")


def ip(prefix: list[str], *commands: str) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def limit_link(machine: int, mbit: float) -> None:
    """Limits what the machine receives."""
    words = f"qdisc replace dev port{machine} root tbf rate {mbit}mbit burst 128k latency 50ms"
    subprocess.run(["tc", *words.split()], check=True)


def tcp_counter(name: str) -> int:
    """Such as ActiveOpens or OutSegs, for this namespace."""
    names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
    return int(values[names.index(name)])


class Network:
    def __init__(self, lab: Lab, machines: int) -> None:
        assert INSIDE in os.environ, "call isolate() first"
        self.addresses = [f"192.168.213.{index + 1}" for index in range(machines)]
        self.prefixes: list[list[str]] = []  # Each runs a command on one machine.
        self.holders: list[int] = []  # A process in each machine's namespace.
        self._cuts: list[set[tuple[int, str]]] = []
        ip([], "link add name hub type bridge", f"addr add {HUB}/24 dev hub", "link set hub up")
        for index, address in enumerate(self.addresses):
            holder = lab.start("unshare", "--net", "sleep", "infinity").pid
            comm = Path(f"/proc/{holder}/comm")
            wait_until(lambda comm=comm: comm.read_text() == "sleep\n", "a namespace")
            self.holders.append(holder)
            self.prefixes.append(["nsenter", f"--target={holder}", "--net"])
            ip(
                [],
                f"link add name port{index} type veth peer name eth0 netns {holder}",
                f"link set port{index} master hub up",
            )
            setup = ["link set lo up", f"addr add {address}/24 dev eth0", "link set eth0 up"]
            ip(self.prefixes[-1], *setup)

    def cut(self, rules: set[tuple[int, str]]) -> None:
        """Each rule is a machine and packets that it drops, as "saddr X" or "daddr X"."""
        self._cuts.append(rules)
        self._apply(rules)

    def heal(self, rules: set[tuple[int, str]]) -> None:
        self._cuts.remove(rules)
        self._apply(rules)

    def _apply(self, changed: set[tuple[int, str]]) -> None:
        for machine in {machine for machine, _ in changed}:
            script = "flush ruleset\nadd table ip cuts\n"
            script += "add chain ip cuts saddr_ { type filter hook input priority 0; }\n"
            script += "add chain ip cuts daddr_ { type filter hook output priority 0; }\n"
            for owner, match in set().union(*self._cuts):
                if owner == machine:
                    script += f"add rule ip cuts {match.split()[0]}_ ip {match} drop\n"
            command = [*self.prefixes[machine], "nft", "-f", "-"]
            subprocess.run(command, input=script, text=True, check=True)
