"""Starts etcd, agents and `train` commands in a temporary folder, and ends them all afterwards."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

NJ = os.path.abspath("build/nightjar")
CONTROL = "--control" in sys.argv


class CannotJudge(Exception):
    pass


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def until(what, test, seconds=40):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        value = test()
        if value:
            return value
        time.sleep(0.1)
    raise CannotJudge("timed out waiting for " + what)


class Process:
    def __init__(self, argv, base, env, cwd):
        self.base = base
        with open(base + ".out", "w") as out, open(base + ".err", "w") as err:
            self.p = subprocess.Popen(
                argv,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
                env=env,
                cwd=cwd,
                start_new_session=True,
            )

    out = property(lambda self: open(self.base + ".out").read())
    err = property(lambda self: open(self.base + ".err").read())
    code = property(lambda self: self.p.poll())

    @property
    def last(self):
        return (self.err.strip().splitlines() or [""])[-1]

    def signal(self, number):
        if self.code is None:
            self.p.send_signal(number)

    def wait(self, seconds=90):
        try:
            return self.p.wait(seconds)
        except subprocess.TimeoutExpired:
            raise CannotJudge(
                f"{self.p.args[1:3]} did not end in {seconds} s: {self.last}"
            ) from None

    def kill(self):
        self.signal(signal.SIGKILL)
        self.p.wait()


class Rig:
    def __init__(self):
        self.dir = os.path.realpath(tempfile.mkdtemp(prefix="nightjar-case-"))
        self.processes = []
        self.env = dict(
            os.environ, AWS_EC2_METADATA_DISABLED="true", NIGHTJAR_SECRET_FILE=self.path("secret")
        )
        with open(self.path("secret"), "w") as f:
            f.write(os.urandom(32).hex())

    def path(self, *names):
        return os.path.join(self.dir, *names)

    def spawn(self, argv, env=None, cwd=None):
        p = Process(
            [str(a) for a in argv],
            self.path(f".p{len(self.processes)}-{os.urandom(3).hex()}"),
            dict(self.env, **(env or {})),
            cwd or self.dir,
        )
        self.processes.append(p)
        return p

    def start(self, *args, **more):
        return self.spawn([NJ, *args], **more)

    def run(self, *args, seconds=90, **more):
        p = self.start(*args, **more)
        p.wait(seconds)
        return p

    def must(self, *args, **more):
        p = self.run(*args, **more)
        if p.code != 0:
            raise CannotJudge(f"{args[0]} exited {p.code}: {p.last}")
        return p

    def days(self, count, rows):
        """Writes days/N/train, N from 1, with `rows` rows each."""
        for n in range(count):
            self.must(
                "generate",
                "clicks",
                "--out",
                f"days/{n + 1}",
                "--rows",
                rows * count,
                "--test-rows",
                2000,
                "--files",
                count,
                "--first-file",
                n,
                "--last-file",
                n,
            )

    def etcd(self, members=1):
        """Returns the members' client addresses."""
        ports = [(free_port(), free_port()) for _ in range(members)]
        peers = ",".join(f"m{i}=http://127.0.0.1:{p}" for i, (_, p) in enumerate(ports))
        self.etcd_commands = [
            [
                "etcd",
                "--name",
                f"m{i}",
                "--data-dir",
                self.path(f"etcd{i}"),
                "--listen-client-urls",
                f"http://127.0.0.1:{c}",
                "--advertise-client-urls",
                f"http://127.0.0.1:{c}",
                "--listen-peer-urls",
                f"http://127.0.0.1:{p}",
                "--initial-advertise-peer-urls",
                f"http://127.0.0.1:{p}",
                "--initial-cluster",
                peers,
            ]
            for i, (c, p) in enumerate(ports)
        ]
        self.members = [self.spawn(command) for command in self.etcd_commands]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def healthy():
            try:
                return all(
                    b"true" in opener.open(f"http://127.0.0.1:{c}/health", timeout=2).read()
                    for c, _ in ports
                )
            except OSError:
                return False

        until("etcd", healthy)
        return [f"127.0.0.1:{c}" for c, _ in ports]

    def agent(self, store, name, *more, **kw):
        return self.start(
            "agent", "--store", store, "--state", self.path(name), "--cores", 2, *more, **kw
        )

    def agents(self, store, count, *more, prefix="agent"):
        before = len(self.ask("agents", store) or [])
        started = [self.agent(store, f"{prefix}{i}", *more) for i in range(count)]
        until("the agents", lambda: len(self.ask("agents", store) or []) >= before + count)
        return started

    def ask(self, command, store, *more):
        """The JSON of `status`, `jobs` or `agents`; None if it fails."""
        p = self.run(command, "--store" if "://" in store else "--state", store, "--json", *more)
        return json.loads(p.out) if p.code == 0 else None

    def await_rows(self, store, rows=1):
        def enough():
            s = self.ask("status", store)
            return s if s and s["state"] == "running" and s["rows_trained"] >= rows else None

        return until("training", enough)

    def report(self, model):
        try:
            with open(self.path(model, "report.json")) as f:
                return json.load(f)
        except FileNotFoundError:
            return None

    def close(self):
        for p in reversed(self.processes):
            p.kill()
        time.sleep(0.3)
        shutil.rmtree(self.dir, ignore_errors=True)


def main(case):
    """`case` takes a Rig and returns (whether the bug showed, what it saw)."""
    rig = Rig()
    try:
        shown, saw = case(rig)
        code, line = (1, "BUG: " + saw) if shown else (0, "ok: " + saw)
    except CannotJudge as e:
        code, line = 2, f"cannot judge: {e}"
    except Exception as e:
        traceback.print_exc()
        code, line = 2, f"cannot judge: {e!r}"
    finally:
        rig.close()
    print(line)
    sys.exit(code)
