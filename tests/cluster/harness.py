"""Drives the real binary as a user would. conftest.py offers a Lab to each test."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

ROOT = Path(__file__).resolve().parents[2]
BUILD = (ROOT / os.environ.get("NIGHTJAR_BUILD", "build")).resolve()
NIGHTJAR = BUILD / "nightjar"
SANITIZED = bool(os.environ.get("NIGHTJAR_SANITIZE"))
PATIENCE = 240.0  # Seconds. Only a hang should reach it, also on two cores under a sanitizer.

Status = dict[str, Any]
T = TypeVar("T")


def wait_until(probe: Callable[[], T | None], what: str, patience: float = PATIENCE) -> T:
    """Returns the probe's first true result."""
    deadline = time.monotonic() + patience
    while not (result := probe()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return result


_port_claims: list[socket.socket] = []


def _claim_port(port: int) -> bool:
    """A port is unbound until its server starts, and while a fault keeps that down. So it is also
    claimed, by an abstract socket's name, until this process ends."""
    with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
        _port_claims.append(socket.socket(socket.AF_UNIX))
        _port_claims[-1].bind(f"\0nightjar-test-port-{port}")
        return True
    return False


def free_ports(count: int) -> list[int]:
    """Below the kernel's ephemeral range, where another test's sockets would soon take them."""
    ports: list[int] = []
    while len(ports) < count:
        if _claim_port(port := random.SystemRandom().randrange(20_000, 32_000)):
            ports.append(port)
    return ports


def free_range(count: int) -> tuple[int, int]:
    """The first and last of adjacent ports, between the pages' usual ones and `free_ports`."""
    for first in range(19_000, 20_000 - count, 10):
        if all(map(_claim_port, range(first, first + count))):
            return first, first + count - 1
    raise AssertionError("no free ports")


def flags(**options: object) -> list[str]:
    """flags(step_rows=5, data=[a, b], fresh=True) is --step-rows 5 --data a b --fresh."""
    words = []
    for name, value in options.items():
        if value is None:
            continue
        words.append("--" + name.replace("_", "-"))
        if value is not True:
            words += map(str, value if isinstance(value, list) else [value])
    return words


def is_alive(pid: int) -> bool:
    """Until its last thread has ended, a killed process keeps its ports and locks."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return False
    first_thread_state, threads = fields[0], int(fields[17])
    return first_thread_state not in "ZX" or threads > 1


def parent_of(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


class Brake:
    """Makes jobs crawl, so that a slow test's faults still come before their job's end.

    Each sync of a replica takes 0.1 s, so 3,000 steps in lockstep outlast PATIENCE. Whenever
    `Job.wait_for` returns, the job gets a short run-up, and a fault then strikes it at full speed.
    `Job.finish` releases the brake.
    """

    def __init__(self, file: Path) -> None:
        self.file = file

    def apply(self) -> None:
        self.file.touch()

    def allow_run_up(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.truncate(self.file, self.file.stat().st_size + 1)
            time.sleep(0.01)  # Longer than a nap of brake.c.

    def release(self) -> None:
        self.file.unlink(missing_ok=True)


class Lab:
    """One test's folder and processes. Every descendant carries the lab's tag."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.brake = Brake(folder / "brake")  # Off, unless the test has the fixture of that name.
        self._tag = uuid.uuid4().hex
        self._started: list[Process] = []
        self.trainings: list[Process] = []  # A failure's summary quotes the last ones.
        self.env = {name: value for name, value in os.environ.items() if name[:4] != "AWS_"} | {
            # No test may find this machine's own AWS credentials, or ask its cloud for any.
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": str(folder / "aws-config"),
            "AWS_SHARED_CREDENTIALS_FILE": str(folder / "aws-credentials"),
            "NIGHTJAR_ALLOW_OPEN_STORE": "1",  # A lab's machines are on a network of their own.
            "NIGHTJAR_TEST_TAG": self._tag,
            "NIGHTJAR_SECRET_FILE": str(folder / "shared-secret"),
        }

    def run(self, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs one nightjar command to its end."""
        done = subprocess.run(
            [NIGHTJAR, *map(str, words)],
            capture_output=True,
            cwd=self.folder,
            env=self.env,
            text=True,
            timeout=PATIENCE,
        )
        assert not check or done.returncode == 0, done.stderr
        return done

    def start(self, *words: object) -> "Process":
        """Starts any program in the background."""
        log = self.folder / f"process-{len(self._started)}.log"
        self._started.append(Process([str(word) for word in words], log, self))
        return self._started[-1]

    def train(self, *words: object, command: str = "train", **options: object) -> "Job":
        """Starts a job. `words` follow the command, up to a `--`, and then the options."""
        options.setdefault("out", self.folder / "model")
        if "store" not in options:
            options.setdefault("state", self.folder / "state")
        cut = words.index("--") if "--" in words else len(words)
        process = self.start(NIGHTJAR, command, *words[:cut], *flags(**options), *words[cut:])
        self.trainings.append(process)
        return Job(self, process, options)

    def agent(self, store: str, name: str, *program: object, **options: object) -> "Process":
        """Starts an agent. Another of the same name is that machine coming back."""
        words = flags(store=store, state=self.folder / name, **({"cores": 2} | options))
        agent = self.start(NIGHTJAR, "agent", *words, *(["--", *program] if program else []))
        # The first agent makes the secret, and commands such as `agents` fail without it.
        secret = options.get("secret_file") or self.env.get("NIGHTJAR_SECRET_FILE")
        if secret:
            wait_until(lambda: (self.folder / secret).exists() or not agent.running(), "the secret")
        return agent

    def dump(self, model: object = "model") -> list[list[str]]:
        return [line.split("\t") for line in self.run("dump", model).stdout.splitlines()]

    def living(self) -> list[int]:
        """Every process that this lab started, directly or not."""
        pids = []
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if self._tag.encode() in (process / "environ").read_bytes():
                    pids.append(int(process.name))
            except OSError:
                pass
        return pids

    def kill_with_its_files(self, server: Status) -> None:
        """Its agent is paused meanwhile, or a successor might start on files that are half gone."""
        agent = parent_of(server["pid"])
        os.kill(agent, signal.SIGSTOP)
        os.kill(server["pid"], signal.SIGKILL)
        wait_until(lambda: not is_alive(server["pid"]), "the server to end")
        files = list(Path(server["state_dir"]).glob("shard-*"))
        assert files
        for file in files:  # Unlinking them can take seconds on a busy disk.
            file.rename(self.folder / f"lost-{file.name}")
        os.kill(agent, signal.SIGCONT)

    def close(self) -> None:
        for process in self._started:
            if process.running():  # Its group may hold nginx's workers, which overwrite the tag.
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        for pid in self.living():
            try:
                os.kill(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass


class Process:
    def __init__(self, words: list[str], log: Path, lab: Lab) -> None:
        self._log = log
        with log.open("w") as file:
            self._child = subprocess.Popen(
                words,
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                cwd=lab.folder,
                env=lab.env,
                start_new_session=True,
            )
        self.pid = self._child.pid

    @property
    def output(self) -> str:
        return self._log.read_text(errors="replace")

    def running(self) -> bool:
        return self._child.poll() is None

    def signal(self, number: int) -> None:
        self._child.send_signal(number)

    def wait(self) -> int:
        return self._child.wait(PATIENCE)

    def kill(self) -> None:
        self._child.kill()
        self.wait()


class Job:
    """A `train` or `run` command, and the job that it follows."""

    def __init__(self, lab: Lab, process: Process, options: dict[str, object]) -> None:
        self.lab = lab
        self.process = process
        self.out = lab.folder / str(options["out"])
        if "store" in options:
            self.where = flags(store=options["store"])
        else:
            self.where = flags(state=options["state"] or f"{self.out}.state")

    def status(self) -> Status | None:
        """None while there is no master."""
        done = self.lab.run("status", "--json", *self.where, check=False)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def wait_for(self, holds: Callable[[Status], object], what: str = "a status") -> Status:
        """Fails at once if the job ends first."""

        def probe() -> Status | None:
            assert self.process.running(), f"ended before {what}:\n{self.process.output}"
            status = self.status()
            return status if status and holds(status) else None

        status = wait_until(probe, what)
        self.lab.brake.allow_run_up()
        return status

    def wait_for_rows(self, rows: int) -> Status:
        """A braked job gets one run-up for each look, so slow looks cannot miss it by far."""

        def reached(status: Status) -> bool:
            if status["rows_trained"] <= rows:
                self.lab.brake.allow_run_up()
            return status["rows_trained"] > rows

        return self.wait_for(reached, f"more than {rows} rows")

    def wait_for_progress(self, since: Status | None = None) -> Status:
        """Until every role has a process, every copy is in sync, and more rows are trained."""
        rows = since["rows_trained"] if since else 0

        def healthy(status: Status) -> bool:
            tasks = [task for task in status["tasks"] if not task["finished"]]
            pids = [entry["pid"] for entry in [status["master"], *status["servers"], *tasks]]
            return (
                status["state"] == "running"
                and status["rows_trained"] > rows
                and status["degraded_shards"] == 0
                and all(pid and is_alive(pid) for pid in pids)
            )

        return self.wait_for(healthy, f"more than {rows} rows on a healthy cluster")

    def wait_for_step(self, task: int, since: Status) -> Status:
        """Until that task has saved a further step."""
        steps = since["tasks"][task]["steps"]
        return self.wait_for(lambda status: status["tasks"][task]["steps"] > steps, "a step")

    def finish(self) -> Status:
        """Waits for success, and returns report.json."""
        self.lab.brake.release()
        assert self.process.wait() == 0, self.process.output
        return json.loads((self.out / "report.json").read_text())


class Etcd:
    """A real etcd cluster on loopback. `url` suits --store."""

    def __init__(self, lab: Lab, size: int = 1) -> None:
        self._lab = lab
        ports = free_ports(2 * size)
        self._clients = [f"127.0.0.1:{port}" for port in ports[:size]]
        self._peers = [f"http://127.0.0.1:{port}" for port in ports[size:]]
        self.url = "etcd://" + ",".join(self._clients)
        self._start_all()

    def start_member(self, index: int) -> Process:
        client = "http://" + self._clients[index]
        options = flags(
            listen_client_urls=client,
            advertise_client_urls=client,
            listen_peer_urls=self._peers[index],
        )
        return self._lab.start("etcd", *self._identity(index), *options)

    def save(self, snapshot: Path) -> None:
        self._control("--endpoints", self._clients[0], "snapshot", "save", snapshot)

    def restore(self, snapshot: Path) -> None:
        for index, member in enumerate(self.members):
            member.kill()
            shutil.rmtree(self._lab.folder / f"etcd-{index}")
            self._control("snapshot", "restore", snapshot, *self._identity(index))
        self._start_all()

    def _start_all(self) -> None:
        self.members = [self.start_member(index) for index in range(len(self._peers))]
        for index in range(len(self._peers)):
            wait_until(lambda index=index: self._healthy(index), "etcd")

    def _identity(self, index: int) -> list[str]:
        return flags(
            name=f"m{index}",
            data_dir=self._lab.folder / f"etcd-{index}",
            initial_advertise_peer_urls=self._peers[index],
            initial_cluster=",".join(f"m{i}={peer}" for i, peer in enumerate(self._peers)),
        )

    def _control(self, *words: object) -> None:
        command = self._lab.start("env", "ETCDCTL_API=3", "etcdctl", *words)
        assert command.wait() == 0, command.output

    def _healthy(self, index: int) -> bool:
        assert self.members[index].running(), self.members[index].output
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(f"http://{self._clients[index]}/health", timeout=2) as reply:
                return json.load(reply)["health"] == "true"
        except OSError:
            return False
