"""Runs an audited job on this machine, for the fault driver and the scenarios to act on."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
from abc import ABC, abstractmethod
from base64 import b64decode, b64encode
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "cluster"))

import workload  # noqa: E402
from checker import verdict  # noqa: E402
from disk import Disk  # noqa: E402
from forgeries import try_forgeries  # noqa: E402
from harness import (  # noqa: E402
    BUILD,
    NIGHTJAR,
    Job,
    Lab,
    Status,
    flags,
    is_alive,
    wait_until,
)
from history import History, parse_dump, read_records  # noqa: E402
from network import HUB, Network  # noqa: E402
from poller import ENDED, Poller  # noqa: E402
from record import Event, Record  # noqa: E402
from store import Store  # noqa: E402

PATIENCE = 120  # Seconds. Long enough for the checker to be the judge of a stall.


@dataclass
class Shape:
    workers: int = 5
    servers: int = 4
    matrices: int = 6
    seconds: float = 120  # The input lasts so long.
    pace: float = 0.02
    bulk_keys: int = 5000
    gradients: bool = False
    weights: int = workload.GRADIENTS_SIZE  # With gradients.
    sparse: bool = False  # In place of gradients.
    watch: int = 64
    poll_interval: float = 0.1
    machines: list[str] = field(default_factory=list)  # Each agent's roles. None: a local cluster.
    etcd_members: int = 1
    guarded: bool = False  # Whether etcd demands TLS, a client certificate and a password.
    namespaces: bool = False
    own_disks: bool = False
    disk_bytes: int = 256 << 20
    bad_disks: bool = False  # Whether each machine takes the requests of bad_disk.cc.
    tick_files: list[Path] = field(default_factory=list)  # Each machine's own /proc/stat.
    server_cpus: int | None = None  # So many are shared by all machines that run no workers.
    salted: bool = False  # These three are as in recorder.py.
    columns: int | None = None
    stand_ins: bool = False
    forged: bool = False  # Whether the checker must also catch forgeries of the job's history.
    options: dict[str, object] = field(default_factory=dict)  # Of `nightjar run`.
    agent_options: dict[str, object] = field(default_factory=dict)


class Machine:
    """An agent, what it starts, and its folder."""

    def __init__(self, rig: "Cluster", index: int, roles: str) -> None:
        self.rig, self.index = rig, index
        self.folder = rig.lab.folder / f"machine-{index}"
        self.disk = Disk(self.folder, rig.shape.disk_bytes) if rig.shape.own_disks else None
        cores = max(2, -(-(rig.shape.workers + rig.shape.servers) // len(rig.shape.machines)))
        options = flags(**rig.etcd.options, state=self.folder, roles=roles)
        options += flags(**{"cores": cores} | rig.shape.agent_options)
        prefix = [*rig.network.prefixes[index]] if rig.network else []
        if rig.shape.server_cpus and "worker" not in roles:
            cpus = sorted(os.sched_getaffinity(0))[-rig.shape.server_cpus :]
            prefix += ["taskset", "-c", ",".join(map(str, cpus))]
        if rig.shape.tick_files:
            prefix += [
                "unshare",
                "--mount",
                "sh",
                "-c",
                'mount --bind "$0" /proc/stat && exec "$@"',
            ]
            prefix += [rig.shape.tick_files[index]]
        self.requests = rig.lab.folder / f"requests-{index}"
        if rig.shape.bad_disks:
            self.requests.mkdir()
            prefix += ["env", f"LD_PRELOAD={BUILD}/libbad_disk.so"]
            prefix += [f"NIGHTJAR_BAD_DISK={self.requests}"]
        program = ["--", *rig.recorder] if rig.recorder else []
        self._command = [*prefix, NIGHTJAR, "agent", *options, *program]
        self.agent = rig.lab.start(*self._command)

    def boot(self) -> None:
        if not self.agent.running():
            self.agent = self.rig.lab.start(*self._command)

    def name(self) -> bytes:
        file = self.folder / "name"
        return file.read_bytes().strip() if file.exists() else b"has no name yet"

    def processes(self) -> list[int]:
        pids = [self.agent.pid] if self.agent.running() else []
        for pid in pids:
            with suppress(OSError):  # It has just ended.
                pids += map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
        return pids

    def kill(self) -> None:
        pids = self.processes()
        self.rig.signal(signal.SIGKILL, *pids)
        self.agent.kill()
        wait_until(lambda: not any(map(is_alive, pids)), "a machine's processes to end")


class Cluster(ABC):
    """Machines, their store and a job: what the faults act on."""

    job: Job

    def __init__(self, lab: Lab, shape: Shape, recorder: list[object]) -> None:
        self.lab, self.shape, self.recorder = lab, shape, recorder
        self._began = time.time()
        self._seats = b""
        self.network = Network(lab, len(shape.machines)) if shape.namespaces else None
        if shape.machines:
            host = HUB if self.network else "127.0.0.1"
            self.etcd = Store(lab, shape.etcd_members, host=host, guarded=shape.guarded)
        self.machines = [Machine(self, *machine) for machine in enumerate(shape.machines)]

    @abstractmethod
    def submit(self) -> None:
        """Starts the job, or takes it up again."""

    def start_recording(self, records: Path, resumes: bool = False) -> None:
        self.records = records
        self.record = Record(records, "driver")
        secret = flags(secret_file=self.lab.env["NIGHTJAR_SECRET_FILE"] if self.machines else None)
        where = flags(**self.etcd.options) if self.machines else self.job.where
        status = [NIGHTJAR, "status", *where, *secret]
        self.poller = Poller(status, records, self.shape.poll_interval, resumes)
        self._polling = threading.Thread(target=self.poller.run, daemon=True)
        self._polling.start()

    def end_recording(self) -> list[list[Event]]:
        self.poller.stop.set()
        self._polling.join()
        self.record.close()
        return read_records(self.records)

    def remove_disks(self) -> None:
        for machine in self.machines if self.shape.own_disks else ():
            machine.disk.remove()

    def say(self, text: str) -> None:
        print(f"{time.time() - self._began:6.1f} s  {text}", flush=True)
        self.record.add("note", text=text)

    def signal(self, number: int, *pids: int | None) -> None:
        """Skips any that has ended: a pid from an old status may be a stranger's by now."""
        ours = set(self.lab.living())
        for pid in pids:
            if pid in ours:
                with suppress(ProcessLookupError):
                    os.kill(pid, number)

    def machine_of(self, pid: int) -> Machine:
        return next(machine for machine in self.machines if pid in machine.processes())

    def delegates(self) -> list[Machine]:
        """Those whom the store's record names, or named when etcd last answered."""
        first, end = (b64encode(b"/nightjar/candidates" + last).decode() for last in (b"/", b"0"))
        for member in range(len(self.etcd.members)):
            with suppress(OSError, KeyError):
                found = self.etcd.read(member, key=first, range_end=end, serializable=True)
                self._seats = b64decode(found["kvs"][0]["value"])
                break
        return [machine for machine in self.machines if machine.name() in self._seats]

    @contextmanager
    def calm(self) -> Iterator[None]:
        """Marks a time without faults, in which every task must advance."""
        since = time.time()
        try:
            yield
        finally:
            self.record.add("calm", since=since)


class Rig(Cluster):
    """A job of recorder.py."""

    def __init__(self, lab: Lab, shape: Shape) -> None:
        records = lab.folder / "records"
        lab.env["PYTHONPATH"] = str(BUILD / "python")
        recorder = [sys.executable, HERE / "recorder.py", records]
        recorder += flags(pace=shape.pace, bulk_keys=shape.bulk_keys, watch=shape.watch)
        recorder += flags(columns=shape.columns)
        recorder += ["--salted"] * shape.salted + ["--stand-ins"] * shape.stand_ins
        steps = int(shape.seconds / shape.pace)
        size = (shape.workers, shape.columns or shape.servers, steps, shape.matrices, 4)
        workload.prepare(lab.folder, *size, shape.gradients, shape.weights, shape.sparse)
        super().__init__(lab, shape, recorder)
        self.submit()
        self.start_recording(records, resumes="give_up_after" in shape.options)

    def submit(self) -> None:
        options = {"data": self.lab.folder / "input", "servers": self.shape.servers}
        options |= self.shape.options
        if self.machines:
            options |= self.etcd.options | {"agents": len(self.machines)}
        program = [] if self.machines else ["--", *self.recorder]
        self.job = self.lab.train("job.toml", *program, command="run", **options)

    def wait_for(self, holds: Callable[[Status], object], what: str) -> Status:
        """The first status, asked for from now on, of which it holds."""
        since = time.time()
        while time.time() < since + PATIENCE:
            status = self.poller.latest
            if status and status["asked"] > since and holds(status):
                return status
            assert self.job.process.running(), f"before {what}: {self.job.process.output[-1000:]}"
            assert not status or status["state"] not in ENDED, f"before {what}: {status}"
            time.sleep(0.02)
        raise AssertionError(f"gave up waiting for {what}: {status and status['explanation']}")

    def recover(self) -> Status:
        """Waits until every task has advanced and every copy is in sync."""
        before = self.wait_for(lambda status: status["state"] == "running", "a running job")

        def recovered(status: Status) -> bool:
            pairs = zip(before["tasks"], status["tasks"], strict=True)
            moved = all(now["steps"] > then["steps"] or now["finished"] for then, now in pairs)
            alive = all(server["pid"] and is_alive(server["pid"]) for server in status["servers"])
            return moved and alive and status["degraded_shards"] == 0

        return self.wait_for(recovered, "recovery")

    def hurry(self) -> None:
        (self.records / "hurry").touch()

    def finish(self) -> None:
        self.hurry()
        with self.calm():
            assert self.job.process.wait() == 0, self.job.process.output[-1000:]

    def history(self) -> History:
        """Ends the recording."""
        records = self.end_recording()
        # Without a model most checks pass, so a job that succeeded must have a readable one.
        succeeded = not self.job.process.running() and self.job.process.wait() == 0
        dump = self.lab.run("dump", self.shape.options.get("out", "model"), check=succeeded)
        assert dump.stdout or not succeeded, "the model is empty"
        return History(records, parse_dump(dump.stdout) or None)


def add_folder_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--folder", type=Path, help="where to make a folder, kept after a failure")


def add_gradients_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--gradients", action="store_true", help="load a logistic matrix")


def add_guarded_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--guarded", action="store_true", help="etcd with TLS and a password")


def cause_of(error: Exception) -> str:
    """One short line: the audit's statement that failed, and the end of what it said."""
    frames = traceback.extract_tb(error.__traceback__)
    frame = [frame for frame in frames if Path(frame.filename).resolve().parent == HERE][-1]
    said = " ".join(str(error).split())
    said = said if len(said) < 400 else f"{said[:100]} ... {said[-300:]}"
    return f"{Path(frame.filename).name}:{frame.lineno}: {frame.line}: {said}"


@contextmanager
def laboratory(parent: Path | None) -> Iterator[Lab]:
    """A failure inside ends the program, with its cause as the last line of stderr."""
    lab = Lab(Path(tempfile.mkdtemp(prefix="audit-", dir=parent)).resolve())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        yield lab
    except Exception as error:
        traceback.print_exc()
        sys.exit(f"The records and logs are in {lab.folder}\n{cause_of(error)}")
    finally:
        lab.close()
        for store in lab.folder.glob("etcd-[0-9]"):  # Each reserves over 100 MB.
            shutil.rmtree(store, ignore_errors=True)
    shutil.rmtree(lab.folder, ignore_errors=True)


@contextmanager
def audited(lab: Lab, shape: Shape, healthy: bool = True) -> Iterator[Rig]:
    """Yields a job, by default once it is healthy, and checks its history however it ends."""
    rig = Rig(lab, shape)
    try:
        if healthy:
            rig.recover()
        yield rig
    finally:
        rig.remove_disks()
        kept, report = verdict(history := rig.history())
        print(report, flush=True)
    assert kept, [line for line in report.splitlines() if "BROKEN" in line or line[0] == " "]
    if shape.forged:
        caught = try_forgeries(history)
        print(f"forgeries caught: {sum(caught.values())} of {len(caught)}", flush=True)
        assert all(caught.values()), caught
