"""What the rig counts, and the lines that it prints about a period between two readings."""

import contextlib
import statistics
import time
from collections import Counter
from pathlib import Path

from harness import Status
from relayed_cluster import RelayedCluster
from rig_machine import processor_ticks

STAGES = ["turn", "network", "compute", "queue", "sync", "replication", "apply", "round_trip"]
FLOW_KINDS = {
    ("tasks", "servers"): "requests",
    ("servers", "tasks"): "replies",
    ("servers", "servers"): "replication",
}


class Reading:
    """Totals at one moment. All of them only grow."""

    def __init__(self, cluster: RelayedCluster, status: Status, spans_file: Path) -> None:
        self.time, self.status, self.ticks = time.monotonic(), status, processor_ticks()
        self.stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
        self.relays = cluster.relay_totals()
        self.owners = [cluster.port_owners(machine) for machine in range(cluster.machines)]
        self.spans = spans_file.read_text().splitlines()
        # By machine and thread of a server: its seconds on a core, and those waiting for one.
        self.running: list[dict[str, float]] = [{} for _ in range(cluster.machines)]
        self.queued: list[dict[str, float]] = [{} for _ in range(cluster.machines)]
        self.names: dict[str, str] = {}  # Of those threads.
        self.written = 0
        for server in status["servers"]:
            machine, process = (
                cluster.addresses.index(server["host"]),
                Path(f"/proc/{server['pid']}"),
            )
            self.written += int((process / "io").read_text().split("wchar:")[1].split()[0])
            for thread in (process / "task").iterdir():
                with contextlib.suppress(OSError):  # A checkpoint's thread may just have ended.
                    running, queued, _ = map(int, (thread / "schedstat").read_text().split())
                    self.running[machine][thread.name] = running / 1e9
                    self.queued[machine][thread.name] = queued / 1e9
                    self.names[thread.name] = (thread / "comm").read_text().strip()


class Period:
    def __init__(self, cluster: RelayedCluster, before: Reading, after: Reading) -> None:
        self.cluster, self.before, self.after = cluster, before, after
        self.seconds = after.time - before.time
        self.speed = self._status_gain("rows_trained") / self._status_gain("seconds")
        self.rows = self.speed * self.seconds

    def lines(self, slowest_first: list[int]) -> list[str]:
        """`slowest_first` are the slowed machines."""
        others = [index for index in range(self.cluster.machines) if index not in slowest_first]
        lines = [self._bytes(), self._ids(), self._stages(), self._workers(), self._servers()]
        lines += [self._machines("slowest machine", slowest_first[:1])] if slowest_first else []
        lines += [self._machines("other slowed", slowest_first[1:])] if slowest_first[1:] else []
        lines += [self._machines("not slowed", others)] if others else []
        return [*lines, self._host()]

    def _status_gain(self, *keys: str) -> float:
        def total(reading: Reading) -> float:
            inner = reading.status
            for key in keys[:-1]:
                inner = inner[key]
            return float(inner.get(keys[-1], 0))

        return total(self.after) - total(self.before)

    def _bytes(self) -> str:
        """A byte between two machines passes two relays, and counts twice."""
        hub = self.cluster.machines
        roles = {
            one["pid"]: role for role in ("tasks", "servers") for one in self.after.status[role]
        }
        # A slowed machine hands over its lead, which closes connections within the period.
        owners = [old | new for old, new in zip(self.before.owners, self.after.owners, strict=True)]
        kinds: Counter[str] = Counter()
        for sign, reading in (-1, self.before), (1, self.after):
            for source, relay in enumerate(reading.relays):
                for from_port, target, to_port, size in relay["flows"]:
                    if hub in (source, target):
                        kinds["input and control"] += sign * size
                        continue
                    ends = (owners[source].get(from_port), owners[target].get(to_port))
                    kind = FLOW_KINDS.get((roles.get(ends[0], ""), roles.get(ends[1], "")), "other")
                    kinds[kind] += sign * 2 * size
        parts = ", ".join(f"{kind} {size / self.rows:.0f}" for kind, size in kinds.most_common())
        disk = (self.after.written - self.before.written) / self.rows
        return (
            f"bytes a row: {kinds.total() / self.rows:.0f} relayed ({parts}), {disk:.0f} to disks"
        )

    def _ids(self) -> str:
        spans = [
            list(map(int, line.split())) for line in self.after.spans[len(self.before.spans) :]
        ]
        if not spans:
            return "no span has ended"
        rows, ids, with_row = map(sum, zip(*spans, strict=True))
        return (
            f"spans of {rows / len(spans):.0f} rows: {ids / rows:.2f} rare ids a row, "
            f"{with_row / ids:.0%} with a row"
        )

    def _stages(self) -> str:
        means = []
        for stage in STAGES:
            if (count := self._status_gain("stage_times", stage, "count")) > 0:
                old, new = (one.status["stage_times"][stage] for one in (self.before, self.after))
                seconds = new["mean"] * new["count"] - old["mean"] * old["count"]
                means.append(f"{stage} {1000 * seconds / count:.0f}")
        late = self.after.status.get("late_rows", 0) / 1e6
        return f"mean ms: {', '.join(means)}; gradients {late:.2f}M rows late since the start"

    def _workers(self) -> str:
        names = sorted(self.after.status["time_spent"]["workers"])
        spent = {name: self._status_gain("time_spent", "workers", name) for name in names}
        whole = spent.pop("elapsed")
        shares = [f"{name} {part / whole:.0%}" for name, part in spent.items() if part > whole / 50]
        return "workers' time: " + ", ".join(shares)

    def _servers(self) -> str:
        spent: Counter[str] = Counter()
        for before, after in zip(self.before.running, self.after.running, strict=True):
            for thread, seconds in after.items():
                name = self.after.names.get(thread, "").partition("-")[0]
                kind = "loop" if name.endswith("nightjar") else name
                spent[kind] += round(1e9 * (seconds - before.get(thread, 0)) / self.rows)
        parts = ", ".join(f"{kind} {ns}" for kind, ns in spent.most_common() if ns > 0)
        return f"servers' threads: {spent.total()} ns a row ({parts})"

    def _machines(self, title: str, machines: list[int]) -> str:
        """The relay and the server's busiest thread, as shares of the time not stopped."""
        stopped, relay, server, queued = [], [], [], []
        for machine in machines:
            old, new = self.before.relays[machine], self.after.relays[machine]
            left = self.seconds - (new["stopped"] - old["stopped"])
            ran = Counter(self.after.running[machine])
            ran.subtract(self.before.running[machine])
            thread, seconds = ran.most_common(1)[0] if ran else ("", 0)
            waits = [one.queued[machine].get(thread, 0) for one in (self.before, self.after)]
            stopped.append(1 - left / self.seconds)
            relay.append((new["busy"] - old["busy"]) / left)
            server.append(seconds / left)
            queued.append((waits[1] - waits[0]) / left)

        def show(shares: list[float]) -> str:
            return f"{statistics.mean(shares):.0%}" + f" (most {max(shares):.0%})" * (
                len(shares) > 1
            )

        return (
            f"{title}: stopped {statistics.mean(stopped):.0%}, relay {show(relay)}, "
            f"server thread {show(server)} and {statistics.mean(queued):.0%} waiting for a core"
        )

    def _host(self) -> str:
        busy, whole = (
            new - old for new, old in zip(self.after.ticks, self.before.ticks, strict=True)
        )
        stolen = self.after.stolen_ticks - self.before.stolen_ticks
        setter, replaced = self.after.status["pace_setter"], self.after.status["attempts_replaced"]
        return (
            f"this host is {(busy - stolen) / whole:.0%} busy and lost {stolen / whole:.0%}; "
            f"{replaced} attempts replaced; pace setter: {setter['host'] if setter else 'none'}"
        )
