"""Runs the program and others, and waits for things. All that a script starts ends with it."""

import collections
import contextlib
import itertools
import os
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from .places import NIGHTJAR, path, write
from .verdicts import CannotJudge

ENV = collections.ChainMap({}, os.environ)  # What is set here reaches only the rig's children.
clock = time.monotonic
_command_seconds = 90
_ports = itertools.count(27000)  # Below those that connections take, so a server can start again.


def allow_commands(seconds):
    """Sets how long each of this script's commands may take."""
    global _command_seconds
    _command_seconds = seconds


def wait_for(test, seconds, every=0.05):
    """The first true value of test(), or its false one when the time is up."""
    stop = clock() + seconds
    while not (value := test()) and clock() <= stop:
        time.sleep(every)
    return value


def until(test, seconds, what, every=0.01):
    """As wait_for, for something without which the script cannot judge."""
    if value := wait_for(test, seconds, every):
        return value
    raise CannotJudge(f"waited {seconds} s for {what}")


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def free_port():
    return next(port for port in _ports if not listens(port))


def last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def said(result):
    """The last three lines of a command's messages."""
    return " | ".join(result.err.strip().splitlines()[-3:])


class OutOfTime(CannotJudge, subprocess.TimeoutExpired):
    pass


class Output:
    text = property(lambda self: self.out + self.err)
    last = property(lambda self: last_line(self.err))


class Result(subprocess.CompletedProcess, Output):
    """A command that has ended. Its code is None if `attempt` had to end it."""

    def __init__(self, args, code, out, err, seconds):
        super().__init__(args, code, out, err)
        self.code, self.out, self.err, self.seconds = code, out, err, seconds


class Process(subprocess.Popen, Output):
    """Runs in the background, in a process group of its own. Its code is None until it ends."""

    code = property(lambda self: self.poll())
    out = property(lambda self: (self.logs / "out").read_text(errors="replace"))
    err = property(lambda self: (self.logs / "err").read_text(errors="replace"))

    def __init__(self, command, env):
        self.logs = Path(tempfile.mkdtemp(prefix="process-"))
        with open(self.logs / "out", "w") as out, open(self.logs / "err", "w") as err:
            super().__init__(
                list(map(str, command)),
                env=env,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
                start_new_session=True,
            )

    def wait(self, timeout=90):
        try:
            return super().wait(timeout)
        except subprocess.TimeoutExpired:
            raise OutOfTime(f"{self.args[1:3]} ({self.last})", timeout) from None

    def kill(self):
        super().kill()
        self.wait()


def spawn(command, env=None):
    """Starts any program. `env` is added to its environment."""
    return Process(command, {**ENV, **(env or {})})


def start(*words, program=None):
    return spawn([program or NIGHTJAR, *words])


def stop(process, how=signal.SIGINT):
    process.send_signal(how)
    return process.wait(60)


def finish(process, seconds=120):
    """The exit code and all the output of a process, once it has ended."""
    return process.wait(seconds), process.text


def attempt(*words, seconds=None, program=None, env=ENV):
    """Runs a command that may hang, and kills it when its time is up."""
    began, command = clock(), list(map(str, [program or NIGHTJAR, *words]))
    pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    child = subprocess.Popen(command, env=env, errors="replace", **pipes)
    try:
        out, err = child.communicate(timeout=seconds or _command_seconds)
        return Result(command, child.returncode, out, err, clock() - began)
    except subprocess.TimeoutExpired:
        child.kill()
        return Result(command, None, *child.communicate(), clock() - began)


def run(*words, **how):
    """Runs a command that has to end."""
    result = attempt(*words, **how)
    if result.code is None:
        raise OutOfTime(f"{result.args[1:3]} ({result.last})", round(result.seconds))
    return result


def outcome(*words, **how):
    """As `finish`, for a command that has to end."""
    result = run(*words, **how)
    return result.code, result.text


def must(*words, code=0, **how):
    """Runs a command without whose success the script cannot judge."""
    result = run(*words, **how)
    if result.code != code:
        raise CannotJudge(f"{words[0]} exited {result.code}: {said(result)}")
    return result


def call(*words, text=None):
    """Runs another program, which has to succeed. `text` is its input."""
    command = list(map(str, words))
    subprocess.run(
        command, input=text, text=True, check=True, stdout=subprocess.DEVNULL, timeout=60
    )


def worker_command(code):
    """The words that end a `nightjar run` with this Python worker."""
    write("worker.py", code)
    return ["--", "/usr/bin/python3", "worker.py"]


def run_worker(code, *options, seconds=120):
    """Attempts job.toml."""
    return attempt("run", "job.toml", *options, *worker_command(code), seconds=seconds)


def start_worker(job, code, *options):
    write("job.toml", job)
    return start("run", "job.toml", *options, *worker_command(code))


def signal_all(pids, number):
    for pid in pids:
        if pid and pid not in (1, os.getpid()):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)


def preload(name, source):
    """Compiles C into a library for LD_PRELOAD, and returns its path."""
    call("cc", "-x", "c", "-shared", "-fPIC", "-O1", "-o", path(name), "-", "-ldl", text=source)
    return path(name)
